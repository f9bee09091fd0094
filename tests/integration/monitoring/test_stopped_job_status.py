"""The status of a job without an attempt agrees with its sinks."""

import json

import pytest
from api_requests import send_request
from cluster_client import get_status, start_node, submit_job, wait_for_nodes
from event_jobs import ObservedJob, format_count_query, format_event, get_watermark, read_audit, write_event_job
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options
from lockstep_command import run_lockstep
from outage_jobs import run_interruptible_proxy

pytestmark = pytest.mark.xdist_group("stopped_job_status")


def test_a_stopped_job_is_complete_only_up_to_a_gap(kafka, driver, tmp_path):
    topic = create_topic(driver)

    def get_query():
        return get_status(tmp_path, "job")["queries"][0]

    with start_node(tmp_path) as node:
        wait_for_nodes(tmp_path, 1)
        for window_seconds, seconds in ((10, 15), (20, 65)):
            driver.produce(topic, [Message(format_event(seconds))])
            write_event_job(tmp_path, get_table_options(kafka, topic), format_count_query(window_seconds))
            submit_job(tmp_path, "job.sql", "--allow-changes")
            watermark = get_watermark(seconds)
            node.wait_until(lambda expected=watermark: get_query().get("watermark") == expected, "the watermark")
            run_lockstep(tmp_path, "stop", "job")
        marker = json.loads(max(tmp_path.glob("output/results/_lockstep/complete-*")).read_text())
        assert marker["output_watermark"] == get_watermark(65)
        assert get_query()["complete_watermark"] == marker["watermark"] == get_watermark(15)


def test_job_that_restarts_during_an_outage_has_a_warning_and_metrics(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(format_event(15))])
    write_event_job(tmp_path, get_table_options(kafka, topic, "PROXY"))

    def list_warnings():
        return [(warning["kind"], warning["table"]) for warning in get_status(tmp_path, "job")["warnings"]]

    with run_interruptible_proxy(kafka) as is_down:
        with start_node(tmp_path) as node:
            submit_job(tmp_path, "job.sql")
            node.wait_until(lambda: get_status(tmp_path, "job").get("input_events") == 1, "a checkpoint")
        is_down.set()
        with start_node(tmp_path) as node:
            url = wait_for_nodes(tmp_path, 1)[0]["api_url"]
            node.wait_until(lambda: list_warnings() == [("source", "events")], "the warning")
            metrics = send_request(url, "GET", "/metrics")[1]
            assert 'lockstep_job_warnings{job_name="job",kind="source"} 1\n' in metrics
            assert 'lockstep_job_checkpointed_events_total{job_name="job"} 1\n' in metrics
            is_down.clear()
            node.wait_until(lambda: not list_warnings(), "the end of the warning")


def test_late_rows_include_those_of_a_replaced_query(kafka, driver, tmp_path):
    topic = create_topic(driver)
    driver.produce(topic, [Message(format_event(seconds)) for seconds in (12, 13, 14, 5)])
    source = get_table_options(kafka, topic) | {"scan.order": "watermark"}
    for window_seconds in (10, 20):
        write_event_job(tmp_path, source, format_count_query(window_seconds))
        with ObservedJob(tmp_path, "--allow-changes") as job:
            assert job.wait_for_input(4)["late_rows"] == 1
            job.stop()
    assert sum(record["drops"] for record in read_audit(tmp_path, "--records")) == 1
