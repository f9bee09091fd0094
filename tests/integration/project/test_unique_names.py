"""Two definitions of one name in namespace lockstep link silently, and then one of them serves both."""

import collections
import pathlib
import re

SOURCE_DIRECTORY = pathlib.Path(__file__).parents[3] / "src"
UNNAMED_NAMESPACE = re.compile(r"^namespace \{$.*?^\}  // namespace$", re.MULTILINE | re.DOTALL)
DEFINITION = re.compile(
    r"^(?:class|struct|enum class) (?:alignas\(\d+\) )?(\w+)(?: final)?(?: :[^;{]*)? \{"
    r"|^inline constexpr [^=(]*?(\w+)(?:\[\w*\])? ?[={]",
    re.MULTILINE,
)


def test_each_type_and_inline_constant_is_defined_once():
    paths_by_name = collections.defaultdict(set)
    for path in [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cpp")]:
        text = UNNAMED_NAMESPACE.sub("", path.read_text())
        namespace = re.search(r"^namespace ([\w:]+)", text, re.MULTILINE)
        for match in DEFINITION.finditer(text):
            paths_by_name[namespace and namespace[1], match[1] or match[2]].add(str(path.relative_to(SOURCE_DIRECTORY)))
    assert ("lockstep", "Batch") in paths_by_name
    duplicates = [f"{name}: {sorted(paths)}" for (_, name), paths in paths_by_name.items() if len(paths) > 1]
    assert not duplicates, "\n".join(duplicates)
