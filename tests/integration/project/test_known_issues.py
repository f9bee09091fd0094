"""The entries of docs/known-issues.md are exactly the bugs whose tests are expected to fail."""

import re
from pathlib import Path

from lockstep_command import PROJECT_ROOT


def list_marked_bugs():
    texts = [path.read_text() for path in Path(__file__).parents[1].glob("*/*.py")]
    return {int(number) for text in texts for number in re.findall(r"mark_known_bug\((\d+)", text)}


def test_page_lists_exactly_the_open_bugs():
    cells = re.findall(r"^\| ([\d, ]+) \|", (PROJECT_ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert sorted(int(number) for cell in cells for number in cell.split(",")) == sorted(list_marked_bugs())
