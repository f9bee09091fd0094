"""Regular joins of live topics and of a file, through kills and rescaling, and with very many matches."""

import json
import os
import signal
from random import Random

import pytest
from background_process import RunningJob
from event_jobs import wait_until_verified
from kafka_driver import Message
from kafka_jobs import create_topic, format_options, get_table_options
from lockstep_command import REFUSED_STATUS, run_lockstep
from memory_limit_jobs import run_capped_job

KEY_COUNT = 150
CAMPAIGNS = """
CREATE TABLE campaigns (id INT, name STRING{key})
WITH ('connector' = 'filesystem', 'path' = 'campaigns.csv', 'format' = 'csv');
"""
LIVE_JOB = """
CREATE TABLE bids (id INT, number INT{watermark}) WITH ({bids});
CREATE TABLE wins (id INT, number INT{watermark}) WITH ({wins});
CREATE TABLE results (bid_number INT, win_number INT, name STRING) WITH ({results});
INSERT INTO results SELECT {hint} b.number, w.number, c.name
FROM bids b JOIN wins w ON b.id = w.id JOIN campaigns c ON MOD(b.id, 2) = c.id;
"""
WATERMARK = ", ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp', WATERMARK FOR ts AS ts"


@pytest.mark.parametrize("watermark", ["", WATERMARK], ids=["without_watermarks", "with_watermarks"])
@pytest.mark.parametrize("hint", ["", "/*+ STATE_TTL('b' = '1 d', 'w' = '1 d') */"], ids=["without_ttl", "with_ttl"])
def test_each_pair_appears_once_through_kills_and_rescaling(kafka, driver, tmp_path, watermark, hint):
    topics = {name: create_topic(driver, 3) for name in ("bids", "wins", "results")}
    options = {name: format_options(get_table_options(kafka, topic)) for name, topic in topics.items()}
    (tmp_path / "job.sql").write_text(
        CAMPAIGNS.format(key="") + LIVE_JOB.format(watermark=watermark, hint=hint, **options)
    )
    (tmp_path / "campaigns.csv").write_text("0,even\n1,odd\n")
    random = Random(1)
    ids = {"bids": [], "wins": []}

    def produce_rows():
        for name, sent_ids in ids.items():
            rows = [{"id": random.randrange(KEY_COUNT), "number": len(sent_ids) + index} for index in range(200)]
            sent_ids += (row["id"] for row in rows)
            driver.produce(topics[name], [Message(value=json.dumps(row), partition=row["number"] % 3) for row in rows])

    def list_expected_rows():
        return [
            (bid_number, win_number, "odd" if bid_id % 2 else "even")
            for bid_number, bid_id in enumerate(ids["bids"])
            for win_number, win_id in enumerate(ids["wins"])
            if bid_id == win_id
        ]

    def read_rows():
        return sorted(tuple(json.loads(message.value).values()) for message in driver.consume(topics["results"]))

    for node_count in (3, 2):
        with RunningJob(tmp_path, "--nodes", node_count) as job:
            for is_killed in (False, True):
                produce_rows()
                if is_killed:
                    os.kill(job.list_child_ids()[0], signal.SIGKILL)
                job.wait_until(lambda: len(read_rows()) >= len(list_expected_rows()), "all pairs")
            if node_count == 2:
                wait_until_verified(tmp_path)  # No row is due in a checkpoint at which the join has work left.
    assert read_rows() == list_expected_rows()
    run_lockstep(tmp_path, "verify", "job.sql")


def test_many_matches_stay_within_the_memory_limit(tmp_path):
    """The 16 million results would take over 3 GB."""
    (tmp_path / "campaigns.csv").write_text("".join(f"1,{index:0100}\n" for index in range(4000)))
    (tmp_path / "job.sql").write_text(
        CAMPAIGNS.format(key="") + "CREATE TABLE results (names STRING) WITH ('connector' = 'blackhole');"
        "INSERT INTO results SELECT a.name || b.name FROM campaigns a JOIN campaigns b ON a.id = b.id;"
    )
    assert run_capped_job(tmp_path)["output_rows"] == 4000 * 4000


def test_unenforced_primary_key_is_refused(tmp_path):
    (tmp_path / "job.sql").write_text(
        CAMPAIGNS.format(key=", PRIMARY KEY (id) NOT ENFORCED")
        + "CREATE TABLE results (name STRING) WITH ('connector' = 'blackhole');"
        "INSERT INTO results SELECT a.name FROM campaigns a JOIN campaigns b ON a.id = b.id;"
    )
    assert "without that key" in run_lockstep(tmp_path, "explain", "job.sql", expected_status=REFUSED_STATUS).stderr


def test_only_an_order_insensitive_total_can_follow(tmp_path):
    (tmp_path / "campaigns.csv").write_text("1,a\n1,b\n3,c\n")

    def run_total(argument, expected_status):
        (tmp_path / "job.sql").write_text(
            CAMPAIGNS.format(key="") + "CREATE TABLE results (total DOUBLE) WITH ('connector' = 'print');"
            f"INSERT INTO results SELECT SUM({argument}) FROM campaigns a JOIN campaigns b ON a.id = b.id;"
        )
        return run_lockstep(tmp_path, "run", "job.sql", "--parallelism", 2, expected_status=expected_status)

    assert "order of a regular join's rows" in run_total("a.id * 1e0", REFUSED_STATUS).stderr
    assert json.loads(run_total("a.id", 0).stdout.splitlines()[-1]) == {"total": 7}
