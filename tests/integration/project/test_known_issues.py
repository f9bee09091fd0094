"""The README's known issues are exactly the bugs whose tests are expected to fail."""

import re
from pathlib import Path

from lockstep_command import PROJECT_ROOT


def list_marked_bugs():
    texts = [path.read_text() for path in Path(__file__).parents[1].glob("*/*.py")]
    return {int(number) for text in texts for number in re.findall(r"mark_known_bug\((\d+)", text)}


def test_readme_lists_exactly_the_open_bugs():
    section = (PROJECT_ROOT / "README.md").read_text().partition("\n## Known issues\n")[2]
    cells = re.findall(r"^\| ([\d, ]+) \|", section, re.MULTILINE)
    assert sorted(int(number) for cell in cells for number in cell.split(",")) == sorted(list_marked_bugs())
