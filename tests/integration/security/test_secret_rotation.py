"""Secrets in files are reloaded, and a job that has run outlasts a refused credential."""

import json
import subprocess

import pytest
from api_requests import TOKEN, send_request, write_token
from cluster_client import get_status, start_cluster, submit_job, wait_for_nodes
from kafka_cluster import SASL_PASSWORD, SASL_USERNAME, KafkaCluster, build_java_command, create_certificate
from kafka_driver import KafkaDriver
from kafka_jobs import consume_ids, create_topic, get_secure_options, get_table_options, make_messages, write_job
from live_job import write_live_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from postgres_server import PASSWORD, PostgresDatabase, PostgresServer
from server_process import wait_until
from store_contents import read_store_bytes

MECHANISM = "SCRAM-SHA-256"
NEW_PASSWORD = "rotated-test-password"
MONITORING_TOKEN = "fedcba9876543210" * 2


def wait_while_running(directory, condition, description):
    def check_condition():
        status = get_status(directory, "job")
        assert status["state"] == "running", status["error"]
        return condition()

    wait_until(check_condition, description)


def change_scram_password(kafka):
    options = ["--bootstrap-server", kafka.get_bootstrap_servers(), "--alter", "--user", SASL_USERNAME]
    options += ["--add-config", f"{MECHANISM}=[password={NEW_PASSWORD}]"]
    subprocess.run(build_java_command("kafka.admin.ConfigCommand", *options), check=True, capture_output=True)


@pytest.mark.usefixtures("require_micromamba")
def test_kafka_password_is_rotated_while_the_job_runs(tmp_path, tmp_path_factory):
    password_path = tmp_path_factory.mktemp("secrets") / "password"
    password_path.write_text(SASL_PASSWORD + "\n")
    settings = {"connections.max.reauth.ms": 2000}
    with (
        KafkaCluster(tmp_path_factory.mktemp("kafka"), is_secured=True, settings=settings) as kafka,
        KafkaDriver(kafka.get_bootstrap_servers()) as driver,
        start_cluster(tmp_path, 2) as cluster,
    ):
        topics = create_topic(driver, 2), create_topic(driver)
        reference = f"${{file:{password_path}}}"
        write_job(tmp_path, *(get_secure_options(kafka, name, "SASL_SSL", MECHANISM, reference) for name in topics))
        submit_job(tmp_path, "job.sql")
        driver.produce(topics[0], make_messages(range(100), 2))
        wait_while_running(tmp_path, lambda: len(consume_ids(driver, topics[1])) == 100, "the first rows")

        change_scram_password(kafka)
        driver.produce(topics[0], make_messages(range(100, 200), 2))

        def is_reported():
            return "SASL_AUTHENTICATION_FAILED" in json.dumps(get_status(tmp_path, "job"))

        wait_while_running(tmp_path, is_reported, "the refusal to appear in the status")
        password_path.unlink()
        driver.produce(topics[0], make_messages(range(200, 300), 2))
        wait_while_running(tmp_path, lambda: "cannot reload the secrets" in cluster.read_log(), "the missing file")
        password_path.write_text(f"\ufeff{NEW_PASSWORD}\r\n")
        wait_while_running(tmp_path, lambda: len(consume_ids(driver, topics[1])) >= 300, "the other rows")
        run_lockstep(tmp_path, "stop", "job")
        assert consume_ids(driver, topics[1]) == list(range(300))
        run_lockstep(tmp_path, "verify", "job.sql")
        for password in (SASL_PASSWORD, NEW_PASSWORD):
            assert password not in cluster.read_log() and password.encode() not in read_store_bytes(tmp_path)


def test_refused_client_certificate_is_loaded_again(kafka, driver, tmp_path):
    topics = create_topic(driver), create_topic(driver)
    certificate_path = tmp_path / "client.pem"
    certificate_path.write_bytes((kafka.directory / "client.pem").read_bytes())
    key_store = {"properties.ssl.keystore.location": certificate_path}
    write_job(tmp_path, *(get_secure_options(kafka, name, "SSL") | key_store for name in topics))
    with start_cluster(tmp_path, 1):
        submit_job(tmp_path, "job.sql")
        driver.produce(topics[0], make_messages([0]))
        wait_while_running(tmp_path, lambda: consume_ids(driver, topics[1]), "the first row")
        run_lockstep(tmp_path, "stop", "job")
    create_certificate(tmp_path, "client")
    # Only a handshake can be refused, and the first node could reuse the connections of the stopped attempt.
    with start_cluster(tmp_path, 1) as cluster:
        submit_job(tmp_path, "job.sql", "--trust-store")
        driver.produce(topics[0], make_messages([1]))
        wait_while_running(tmp_path, lambda: "client certificate" in cluster.read_log(), "the refusal")
        certificate_path.write_bytes((kafka.directory / "client.pem").read_bytes())
        wait_while_running(tmp_path, lambda: consume_ids(driver, topics[1]) == [0, 1], "the second row")


def test_postgresql_password_is_rotated_while_the_job_runs(kafka, driver, tmp_path):
    password_path = tmp_path / "password"
    password_path.write_text(PASSWORD)
    topic = create_topic(driver)
    with PostgresServer() as server, start_cluster(tmp_path, 2) as cluster:
        database = server.create_database()
        administrator = PostgresDatabase(server.port, database.name, "postgres")
        database.execute_sql("CREATE TABLE results (id integer)")
        sink = database.get_table_options("results") | {"password": f"${{file:{password_path}}}"}
        write_job(tmp_path, get_table_options(kafka, topic), sink)
        submit_job(tmp_path, "job.sql")
        driver.produce(topic, make_messages(range(100)))
        wait_while_running(tmp_path, lambda: administrator.count_rows("results") == 100, "the first rows")

        administrator.execute_sql(
            f"ALTER USER {database.user_name} PASSWORD '{NEW_PASSWORD}';"
            f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = '{database.user_name}'"
        )
        driver.produce(topic, make_messages(range(100, 200)))
        wait_while_running(tmp_path, lambda: "password authentication failed" in cluster.read_log(), "the refusal")
        password_path.write_text(NEW_PASSWORD)
        wait_while_running(tmp_path, lambda: administrator.count_rows("results") >= 200, "the other rows")
        run_lockstep(tmp_path, "stop", "job")
        assert sorted(map(int, administrator.dump_table("results"))) == list(range(200))


@pytest.mark.parametrize(("path", "reason"), [("relative", "must be absolute"), ("{}/absent", "No such file")])
def test_unreadable_secret_file_is_refused(tmp_path, path, reason):
    write_live_job(tmp_path / "job.sql", output=f"${{file:{path.format(tmp_path)}}}")
    assert reason in run_lockstep(tmp_path, "explain", "job.sql", expected_status=REFUSED_STATUS).stderr


def test_monitoring_token_only_reads(tmp_path):
    options = write_token(tmp_path / "token")
    write_token(tmp_path / "monitoring", MONITORING_TOKEN)
    write_live_job(tmp_path / "job.sql")
    with start_cluster(tmp_path, 1, *options, "--monitoring-token-file", "monitoring"):
        submit_job(tmp_path, "job.sql", *options)
        url = wait_for_nodes(tmp_path, 1, *options)[0]["api_url"]

        def get_http_status(method, path, token=MONITORING_TOKEN):
            headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            return send_request(url, method, path, headers=headers)[0]

        for path in ("/metrics", "/api/v1/status", "/api/v1/jobs/job"):
            assert get_http_status("GET", path) == 200
        for path in ("jobs", "dry-run", "jobs/job/stop", "jobs/job/delete", "acknowledge-stop"):
            assert get_http_status("POST", f"/api/v1/{path}") == 403
        assert get_http_status("GET", "/api/v1/jobs/job/sql") == 403
        assert get_http_status("GET", "/api/v1/jobs/job/sql", TOKEN) == 200
        assert get_status(tmp_path, "job", *options)["state"] == "running"
