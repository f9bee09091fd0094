"""A new job fails at once if the schema registry refuses its password."""

import http.server

from fault_proxies import serve_in_background
from kafka_jobs import create_topic, get_table_options, write_job
from lockstep_command import FAILED_STATUS, run_lockstep
from server_process import LOOPBACK_HOST


class RefusingRegistry(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_error(http.HTTPStatus.UNAUTHORIZED)


def test_new_job_fails_with_a_wrong_registry_password(tmp_path, kafka, driver):
    with serve_in_background(http.server.ThreadingHTTPServer((LOOPBACK_HOST, 0), RefusingRegistry)) as registry:
        options = {"format": "avro-confluent", "avro-confluent.url": f"http://{LOOPBACK_HOST}:{registry.server_port}"}
        sink = get_table_options(kafka, create_topic(driver)) | options
        write_job(tmp_path, {"connector": "datagen", "number-of-rows": 3}, sink)
        arguments = ["run", "job.sql", "--checkpoint-interval", "1h"]
        assert "401" in run_lockstep(tmp_path, *arguments, expected_status=FAILED_STATUS, timeout=60).stderr
