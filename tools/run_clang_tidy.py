"""Runs clang-tidy on the source files whose inputs have changed since they last passed, in any checkout.

A file's inputs are its compile command, the content of every file that it includes, .clang-tidy and the program itself.
"""

import argparse
import functools
import hashlib
import json
import os
import shutil
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROJECT_ROOT = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "lockstep" / "clang-tidy"
COMMAND = ["clang-tidy-19", "--quiet", "--extra-arg=-fno-caret-diagnostics"]


@functools.cache
def describe_content(path: str) -> str:
    return f"{path} {hashlib.sha256(Path(path).read_bytes()).hexdigest()}"


def compute_input_hashes(database_path: Path, sources: list[Path], job_count: int) -> dict[Path, str]:
    """Returns a hash for each of `sources`, by its absolute path."""
    inputs: dict[str, set[str]] = defaultdict(set)
    paths = {source.resolve() for source in sources}
    entries = [entry for entry in json.loads(database_path.read_text()) if Path(entry["file"]).resolve() in paths]
    for entry in entries:
        inputs[entry["file"]].add(entry["command"])
    options = ["--compilation-database=/dev/stdin", "--format=experimental-full", "-j", str(job_count)]
    output = subprocess.check_output(["clang-scan-deps-19", *options], input=json.dumps(entries), text=True)
    for unit in json.loads(output)["translation-units"]:
        for command in unit["commands"]:
            inputs[command["input-file"]].update(map(describe_content, command["file-deps"]))
    common_paths = [shutil.which(COMMAND[0]), PROJECT_ROOT / ".clang-tidy"]
    common_inputs = [*COMMAND, *(describe_content(str(path)) for path in common_paths)]

    def hash_inputs(lines: set[str]) -> str:
        text = "\n".join(common_inputs + sorted(line.replace(str(PROJECT_ROOT), "") for line in lines))
        return hashlib.sha256(text.replace(str(PROJECT_ROOT), "").encode()).hexdigest()

    return {Path(source).resolve(): hash_inputs(lines) for source, lines in inputs.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path("build"))
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()

    input_hashes = compute_input_hashes(
        arguments.build_directory / "compile_commands.json", arguments.sources, arguments.jobs
    )
    # A file that no target compiles has no known inputs, so it is checked every time.
    entry_paths = {source: CACHE_DIRECTORY / input_hash for source, input_hash in input_hashes.items()}
    sources = [source.resolve() for source in arguments.sources]
    changed_sources = [source for source in sources if source not in entry_paths or not entry_paths[source].exists()]
    print(f"clang-tidy: checking {len(changed_sources)} of {len(sources)} files", flush=True)
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def check_source(source: Path) -> bool:
        has_passed = subprocess.run([*COMMAND, "-p", arguments.build_directory, source]).returncode == 0
        if has_passed and source in entry_paths:
            entry_paths[source].touch()
        return has_passed

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_source, changed_sources))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
