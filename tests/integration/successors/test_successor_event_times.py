"""At a boundary, the records that a table has left are judged by that table's event time."""

import pytest
from kafka_jobs import BOUNDED
from lockstep_command import run_lockstep
from tumble_jobs import EventTopic, declare_sink, format_insert, read_totals


def get_end_options(offset):
    return {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": f"partition:0,offset:{offset}"}


@pytest.mark.parametrize("receipts_end_offset", [25, 55], ids=["own_end", "control_same_end"])
def test_two_tables_of_a_topic_with_other_event_times_have_a_successor(receipts_end_offset, kafka, driver, tmp_path):
    """A record's offset is its second, and it is received 30 s later. Both tables pass second 50 by at least 4 s."""
    topic = EventTopic(kafka, driver)
    topic.produce_seconds(range(60))
    runs = [("until", get_end_options(55), get_end_options(receipts_end_offset)), ("after", BOUNDED, BOUNDED)]
    for run_number, (bound, events_end, receipts_end) in enumerate(runs):
        sql = f"SET 'lockstep.window-end.{bound}' = '2024-01-01 00:00:50';\n" + topic.declare_table(
            "events", events_end
        )
        sql += topic.declare_table("receipts", receipts_end).replace("LTZ(ms", "LTZ(received_ms")
        for table in ("events", "receipts"):
            sql += declare_sink(f"{table}_totals", f"{table}-{run_number}") + format_insert(f"{table}_totals", table)
        (tmp_path / "job.sql").write_text(sql)
        predecessor = ["--predecessor", "store-0"] if run_number else []
        run_lockstep(tmp_path, "run", "job.sql", "--store", f"store-{run_number}", *predecessor, timeout=60)
    for table, first_second in (("events", 0), ("receipts", 30)):
        totals = read_totals(tmp_path, f"{table}-0") | read_totals(tmp_path, f"{table}-1")
        assert totals == dict.fromkeys(range(first_second, first_second + 60, 10), 10)
