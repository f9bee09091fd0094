"""`lockstep verify --from` accepts the correct output of an outer join that pads its window columns."""

from background_process import RunningJob
from event_jobs import format_event, verify_job, write_two_table_job
from kafka_driver import Message
from kafka_jobs import create_topic, get_table_options, read_file_rows
from kafka_progress_jobs import COUNTS, format_join_query


def test_range_omits_earlier_rows_whose_window_is_null(kafka, driver, tmp_path):
    topics = [create_topic(driver), create_topic(driver)]
    query = format_join_query(COUNTS).replace("LEFT JOIN", "FULL JOIN")
    write_two_table_job(tmp_path, *(get_table_options(kafka, topic) for topic in topics), {"results": query})

    def run_minute(minute):
        with RunningJob(tmp_path) as job:
            job.wait_until(lambda: len(list(tmp_path.glob(".lockstep/positions/*/0*"))) > minute, "the positions")
            for key, topic in enumerate(topics):
                driver.produce(topic, [Message(format_event(60 * minute + seconds, key)) for seconds in (2, 32)])
            job.wait_until(lambda: len(read_file_rows(tmp_path)) == 4 * minute + 2, "the windows")
            job.stop()

    for minute in range(3):
        run_minute(minute)
    verify_job(tmp_path)
    verify_job(tmp_path, "--from", "2024-01-01 00:01:55")
    verify_job(tmp_path, "--until", "2024-01-01 00:00:10")
