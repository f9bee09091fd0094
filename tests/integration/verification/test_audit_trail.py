"""Rows that a later operator drops are listed too. The native fuzzer compares the trail's counts with the reference."""

import pytest
from event_jobs import format_count_query, format_event, read_audit, verify_job, write_event_job, write_partitions
from lockstep_command import run_lockstep

JOINED_ROWS = (
    "SELECT a.k, b.score, a.t FROM events a JOIN events b "
    "ON a.k = b.k AND a.t BETWEEN b.t - INTERVAL '10' SECOND AND b.t + INTERVAL '10' SECOND"
)


@pytest.mark.parametrize("operators", ["native", "reference"])
@pytest.mark.parametrize("has_union", [False, True])
def test_late_join_result_is_listed_with_its_values(operators, has_union, tmp_path):
    """The record at offset 2 is late for both join inputs. It finds its partner, but the pair's window has closed."""
    write_partitions(tmp_path / "input", [[format_event(106, 7), format_event(115), format_event(97, 7)]])
    rows = JOINED_ROWS + (" UNION ALL SELECT k, score, t FROM events" if has_union else "")
    write_event_job(tmp_path, query=f"WITH pairs AS ({rows}) " + format_count_query().replace("events", "pairs"))
    run_lockstep(tmp_path, "run", "job.sql", "--operators", operators)
    verify_job(tmp_path)

    *records, result = read_audit(tmp_path, "--records")
    assert [(record["kind"], record["offset"], record["drops"]) for record in records] == [("late", 2, int(has_union))]
    assert (result["kind"], result["sinks"], result["drops"]) == ("late_result", ["results"], 1)
    assert {7, 1704067297000} <= set(result["values"])
    assert [(row["read"], row["late"]) for row in read_audit(tmp_path, "--json")] == [(3, 1)]
