"""`lockstep diff` compares the committed rows of each sink as multisets."""

import pytest
from lockstep_command import REFUSED_STATUS, run_lockstep


def run_diff(directory, first_files, second_files, expected_status):
    for side, files in (("first", first_files), ("second", second_files)):
        (directory / side).mkdir()
        for name, content in files.items():
            path = directory / side / name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(content)
    return run_lockstep(directory, "diff", "first", "second/", expected_status=expected_status).stdout


def test_order_file_boundaries_and_hidden_files_are_ignored(tmp_path):
    first = {"a/part-0": "1\n2\n2\n", "a/.part-1": "3\n", "a/_staged/part-2": "4\n", "empty/part-0": ""}
    second = {"a/x": "2\n", "a/y": "2\n1", "_temporary/a/z": "5\n"}
    assert "equal: 3 rows" in run_diff(tmp_path, first, second, 0)


@pytest.mark.parametrize(
    ("second", "expected_line"),
    [
        ({"a/part": "1\n2\n"}, "  < 2"),
        ({"a/part": "1\n2\n2\n2\n2\n"}, "  > 2 (2 times)"),
        ({"a/part": "1\n2\n2.0\n"}, "  > 2.0"),
        ({"b/part": "1\n2\n2\n"}, "a: 3 of 3 rows only in the first directory, 0 of 0 only in the second"),
    ],
)
def test_differences_are_shown(tmp_path, second, expected_line):
    assert expected_line in run_diff(tmp_path, {"a/part": "1\n2\n2\n"}, second, 1).splitlines()


def test_missing_directory_is_refused(tmp_path):
    run_lockstep(tmp_path, "diff", ".", "missing", expected_status=REFUSED_STATUS)
