"""A pattern of paths or topics selects what Java's regular expressions select."""

import pytest
from event_jobs import FILE_SOURCE
from kafka_jobs import BOUNDED, create_topic, get_table_options, make_messages, read_file_ids, run_job, write_job
from lockstep_command import REFUSED_STATUS

PATH_PATTERNS = {
    "multibyte_character": r".*/bids-.{4}\.json",
    "quotation": r".*\Q.json\E",
    "anchors": r"\A.*\.json\z",
    "intersection": r".*/bids-[\p{L}&&[^x]]+\.json",
    "shorter_alternative": r".*/bids|.*json",
    "plain": r".*\.json",
}


@pytest.mark.parametrize("pattern", PATH_PATTERNS.values(), ids=PATH_PATTERNS)
def test_a_path_pattern_selects_every_matching_file(pattern, tmp_path):
    (tmp_path / "input").mkdir()
    for index, city in enumerate(["bonn", "köln"]):
        (tmp_path / f"input/bids-{city}.json").write_text(f'{{"id":{index}}}\n')
    (tmp_path / "input/bids-bonn.json.old").write_text('{"id":2}\n')
    write_job(tmp_path, FILE_SOURCE | {"source.path.regex-pattern": pattern})
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == [0, 1]


def test_a_path_pattern_with_thousands_of_nested_groups_is_refused(tmp_path):
    (tmp_path / "input").mkdir()
    (tmp_path / "input/bids.json").write_text('{"id":0}\n')
    write_job(tmp_path, FILE_SOURCE | {"source.path.regex-pattern": "(" * 3000 + "." + ")" * 3000 + "*"})
    assert "source.path.regex-pattern" in run_job(tmp_path, REFUSED_STATUS).stderr


@pytest.mark.xdist_group("source_patterns")
def test_a_topic_pattern_may_intersect_character_classes(kafka, driver, tmp_path):
    prefix = create_topic(driver)
    for index, suffix in enumerate("0ax"):
        driver.create_topic(f"{prefix}-{suffix}")
        driver.produce(f"{prefix}-{suffix}", make_messages([index]))
    pattern = f"{prefix}-[a-z&&[^x]]|{prefix}-0"
    write_job(tmp_path, get_table_options(kafka, None) | BOUNDED | {"topic-pattern": pattern})
    run_job(tmp_path)
    assert read_file_ids(tmp_path) == [0, 1]
