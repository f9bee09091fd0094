"""Handovers from and to the store of a standing cluster."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_requests import send_request
from cluster_client import get_status, start_node, submit_job, wait_for_checkpoints, wait_for_nodes
from kafka_jobs import BOUNDED, consume_ids, create_topic, get_table_options, make_messages, read_file_ids, write_job
from lockstep_command import REFUSED_STATUS, run_lockstep
from server_process import wait_until
from successor_jobs import create_source

pytestmark = pytest.mark.xdist_group("cluster_handovers")


def post_job(url, directory, **fields):
    """Returns the HTTP status and the document."""
    body = {"name": "job", "sql": (directory / "job.sql").read_text(), "checkpoint_interval_ms": 100} | fields
    status, text = send_request(url, "POST", "/api/v1/jobs", json.dumps(body), {"Content-Type": "application/json"})
    return status, json.loads(text)


def test_a_retirement_does_not_restart_the_other_jobs_of_the_cluster(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    output_topic = create_topic(driver)
    write_job(tmp_path, source, get_table_options(kafka, output_topic))
    write_job(tmp_path / "other", get_table_options(kafka, topic))
    with start_node(tmp_path), start_node(tmp_path, "--store", "new"):
        wait_for_nodes(tmp_path, 1)
        url = wait_for_nodes(tmp_path, 1, "--store", "new")[0]["api_url"]
        submit_job(tmp_path, "job.sql")
        submit_job(tmp_path, "other/job.sql", "--name", "other", "--trial")
        wait_until(lambda: len(consume_ids(driver, output_topic)) == 10, "the output")
        run_lockstep(tmp_path, "stop", "job")
        attempt_id = get_status(tmp_path, "other")["attempt"]["id"]

        for fields in ({"predecessor": ".lockstep"}, {"predecessor_name": "job"}, {"predecessor": 1}, {"role": "x"}):
            assert post_job(url, tmp_path, **fields)[0] == 400
        options = ["--store", "new", "--predecessor", ".lockstep", "--predecessor-name", "job"]
        submit_job(tmp_path, "job.sql", "--name", "moved", *options)
        driver.produce(topic, make_messages([10]))
        wait_until(lambda: 10 in consume_ids(driver, output_topic), "the id 10")
        assert consume_ids(driver, output_topic) == list(range(11))
        assert "is retired" in submit_job(tmp_path, "job.sql", expected_status=REFUSED_STATUS).stderr
        assert "is retired" in submit_job(tmp_path, "job.sql", *options, expected_status=REFUSED_STATUS).stderr
        assert get_status(tmp_path, "job")["successor"] == {"store": str(tmp_path / "new"), "name": "moved"}
        assert "predecessor: job 'job'" in run_lockstep(tmp_path, "status", "moved", "--store", "new").stdout
        wait_for_checkpoints(tmp_path, "other", 2)
        other_job = get_status(tmp_path, "other")
        assert (other_job["attempt"]["id"], other_job["role"]) == (attempt_id, "trial")


def test_a_recurring_job_stays_in_one_cluster(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    with start_node(tmp_path):
        wait_for_nodes(tmp_path, 1)
        options = ["--store", "../.lockstep", "--wait"]
        submit_job(write_job(tmp_path / "first", source | BOUNDED), "job.sql", *options, "--name", "first")
        driver.produce(topic, make_messages([10]))
        options += ["--predecessor", "../.lockstep", "--predecessor-name", "first"]
        submit_job(write_job(tmp_path / "second", source | BOUNDED), "job.sql", *options, "--name", "second")
        assert get_status(tmp_path, "first")["successor"]["name"] == "second"
    assert read_file_ids(tmp_path / "second") == [10]


def test_either_a_resume_or_a_concurrent_successor_is_accepted(kafka, driver, tmp_path):
    topic, source = create_source(kafka, driver)
    write_job(tmp_path, source)
    generator = random.Random(1)
    owner, other = "first", "second"
    with start_node(tmp_path, "--store", owner), start_node(tmp_path, "--store", other), ThreadPoolExecutor() as pool:
        urls = {store: wait_for_nodes(tmp_path, 1, "--store", store)[0]["api_url"] for store in (owner, other)}

        def post_after_delay(delay_seconds, store, **fields):
            time.sleep(delay_seconds)
            return post_job(urls[store], tmp_path, **fields)

        submit_job(tmp_path, "job.sql", "--store", owner)
        for record_id in range(10, 20):
            driver.produce(topic, make_messages([record_id]))
            wait_until(lambda record_id=record_id: record_id in read_file_ids(tmp_path), "the output")
            run_lockstep(tmp_path, "stop", "job", "--store", owner)
            wait_for_nodes(tmp_path, 1, "--store", other)
            resume = pool.submit(post_after_delay, generator.uniform(0, 0.04), owner)
            handover = pool.submit(post_after_delay, generator.uniform(0, 0.01), other, predecessor=owner)
            replies = [resume.result(), handover.result()]
            assert [status for status, _ in replies].count(202) == 1, replies
            if replies[1][0] == 202:
                owner, other = other, owner
                assert get_status(tmp_path, "job", "--store", other)["state"] == "stopped"
    assert read_file_ids(tmp_path) == list(range(20))
