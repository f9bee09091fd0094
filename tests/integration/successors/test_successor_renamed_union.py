"""A successor that unites the queries of two tables of one topic omits no record if the tables' names change."""

import json

import pytest
from kafka_jobs import FILE_SINK, create_topic, format_options, get_table_options, make_messages
from lockstep_command import REFUSED_STATUS, read_committed_rows, run_lockstep


def declare_table(name, options):
    return f"CREATE TABLE {name} (id INT) WITH ({format_options(options)});\n"


def get_end_options(offset):
    return {"scan.bounded.mode": "specific-offsets", "scan.bounded.specific-offsets": f"partition:0,offset:{offset}"}


@pytest.mark.parametrize(
    ("earlier_names", "names", "is_hinted", "is_refused"),
    [
        pytest.param(["recent", "settled"], ["newest", "settled"], False, False, id="renamed"),
        pytest.param(["recent", "settled"], ["recent", "settled"], True, False, id="hinted"),
        pytest.param(["recent", "settled"], ["newest", "oldest"], False, True, id="both_renamed"),
        pytest.param(["events", "events"], ["events", "events"], True, True, id="two_hints_on_one_table"),
        pytest.param(["recent", "settled"], ["recent", "settled"], False, False, id="control_same_names"),
    ],
)
def test_a_united_table_continues_at_its_own_end(earlier_names, names, is_hinted, is_refused, kafka, driver, tmp_path):
    topic = create_topic(driver)
    source = get_table_options(kafka, topic)
    for run_number, table_names in enumerate([earlier_names, names]):
        first_id = 10 * run_number
        driver.produce(topic, make_messages(range(first_id, first_id + 10)))
        declarations = {}
        selects = []
        for remainder, (name, end_offset) in enumerate(zip(table_names, [first_id + 10, first_id + 6], strict=True)):
            end = get_end_options(end_offset)
            declarations[name] = declare_table(name, source if is_hinted else source | end)
            hint = f"/*+ OPTIONS({format_options(end)}) */" if is_hinted else ""
            selects.append(f"SELECT id FROM {name} {hint} WHERE MOD(id, 2) = {remainder}")
        sql = "".join(declarations.values())
        queries = [" UNION ALL ".join(selects)] if run_number else selects
        for sink, query in zip(["even_ids", "odd_ids"], queries, strict=False):
            sql += declare_table(sink, FILE_SINK | {"path": f"output/{sink}-{run_number}"})
            sql += f"INSERT INTO {sink} {query};\n"
        (tmp_path / "job.sql").write_text(sql)
        arguments = ["run", "job.sql", "--store", f"store-{run_number}"]
        arguments += ["--predecessor", "store-0"] if run_number else []
        if run_number and is_refused:
            result = run_lockstep(tmp_path, *arguments, expected_status=REFUSED_STATUS, timeout=60)
            assert "ended at different offsets" in result.stderr
            return
        run_lockstep(tmp_path, *arguments, timeout=60)
    ids = [json.loads(row)["id"] for rows in read_committed_rows(tmp_path / "output").values() for row in rows]
    assert sorted(ids) == sorted([*range(0, 20, 2), *range(1, 16, 2)])
