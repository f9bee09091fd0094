"""The secrets and certificates in the options of connectors."""

import shutil
from pathlib import Path

import pytest
from cluster_client import start_node, submit_job, wait_for_nodes
from kafka_cluster import create_certificate
from kafka_jobs import write_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from postgres_server import PASSWORD, PASSWORD_VARIABLE, PostgresServer
from server_process import find_free_port

SOURCE = {"connector": "datagen", "number-of-rows": 3}


@pytest.mark.parametrize("url", ["${env:BILLING_URL}", "jdbc:postgresql:billing"])
def test_password_in_a_url_without_slashes_is_refused(tmp_path, monkeypatch, url):
    address = f"127.0.0.1:{find_free_port()}"
    monkeypatch.setenv("BILLING_URL", f"jdbc:postgresql://{address}/billing")
    sink = {"connector": "jdbc", "url": f"{url}?password=literal", "table-name": "invoices"}
    write_job(tmp_path, SOURCE, sink)
    sql = (tmp_path / "job.sql").read_text().replace("INSERT INTO results", "INSERT INTO discarded")
    (tmp_path / "job.sql").write_text("CREATE TABLE discarded (id INT) WITH ('connector' = 'blackhole');" + sql)
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        assert "holds a secret" in submit_job(tmp_path, "job.sql", expected_status=REFUSED_STATUS).stderr


def test_empty_kafka_trust_store_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("KAFKA_CA", "")
    sink = {
        "connector": "kafka",
        "topic": "results",
        "format": "json",
        "properties.bootstrap.servers": f"127.0.0.1:{find_free_port()}",
        "properties.security.protocol": "SSL",
        "properties.ssl.truststore.type": "PEM",
        "properties.ssl.truststore.certificates": "${env:KAFKA_CA}",
    }
    write_job(tmp_path, SOURCE, sink)
    assert "it is empty" in run_lockstep(tmp_path, "explain", "job.sql", expected_status=REFUSED_STATUS).stderr


def test_root_certificate_starts_at_the_directory_of_the_job(tmp_path, monkeypatch):
    monkeypatch.setenv(PASSWORD_VARIABLE, PASSWORD)
    job_directory = tmp_path / "job"
    job_directory.mkdir()
    create_certificate(job_directory, "server")
    store = ("--store", tmp_path / "store")
    with PostgresServer() as server, start_node(tmp_path, *store):
        data_directory = Path(server.execute_as_superuser("SHOW data_directory")[0])
        for name in ("server.crt", "server.key"):
            shutil.copy(job_directory / "server.pem", data_directory / name)
            shutil.chown(data_directory / name, data_directory.stat().st_uid)
            (data_directory / name).chmod(0o600)
        server.change_setting("ssl", "on")
        database = server.create_database()
        database.execute_sql("CREATE TABLE invoices (id integer)")
        url = f"{database.get_url()}?sslmode=verify-ca&sslrootcert=server.crt"
        write_job(job_directory, SOURCE, database.get_table_options("invoices") | {"url": url})
        wait_for_nodes(tmp_path, 1, *store)
        submit_job(job_directory, "job.sql", "--wait", *store)
        assert database.count_rows("invoices") == 3
