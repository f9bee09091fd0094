"""`verify` requires the rows of a regular join of window results up to the completeness marker."""

import pytest
from event_jobs import verify_job
from live_edit_jobs import start_job, wait_for_window, wait_while_running
from tumble_jobs import START_MS, EventTopic, declare_sink, run_until_window


def create_join_job(kafka, driver, event_counts):
    """Returns the SQL. With one element in `event_counts`, both inputs read the same table."""
    sql = declare_sink("totals")
    for index, event_count in enumerate(event_counts):
        topic = EventTopic(kafka, driver)
        topic.produce_seconds(range(event_count))
        sql += topic.declare_table(f"events_{index}")
    left, right = (
        f"(SELECT window_start, window_end, {total} AS total FROM TUMBLE(TABLE events_{index}, DESCRIPTOR(ts), "
        "INTERVAL '10' SECOND) GROUP BY window_start, window_end)"
        for index, total in [(0, "COUNT(*)"), (len(event_counts) - 1, "SUM(price)")]
    )
    return (
        f"{sql}INSERT INTO totals SELECT a.window_start, a.total + b.total "
        f"FROM {left} a JOIN {right} b ON a.window_end = b.window_end;"
    )


def check_deleted_rows_are_found(directory):
    assert "verified: 3 committed rows" in verify_job(directory)
    for path in (directory / "output/totals").glob("part-*"):
        path.unlink()
    assert "3 of 3 due rows are missing" in verify_job(directory, expected_status=1)


@pytest.mark.parametrize("event_counts", [[35], [35, 35]], ids=str)
def test_a_running_job_must_have_the_rows_of_its_last_watermark(event_counts, kafka, driver, tmp_path):
    with start_job(tmp_path, create_join_job(kafka, driver, event_counts), node_count=1):
        wait_for_window(tmp_path, "totals", 20)
        wait_while_running(
            tmp_path, lambda status: status["queries"][0].get("complete_watermark") == START_MS + 33_000, "the marker"
        )
        check_deleted_rows_are_found(tmp_path)


@pytest.mark.parametrize("event_counts", [[35], [95, 35], [35, 95]], ids=str)
def test_a_stopped_job_must_have_its_rows_whichever_input_is_ahead(event_counts, kafka, driver, tmp_path):
    run_until_window(tmp_path, create_join_job(kafka, driver, event_counts), "totals", 20)
    check_deleted_rows_are_found(tmp_path)
