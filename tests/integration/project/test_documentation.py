"""Runs the documents' commands, and compares the documents with the program. CONTRIBUTING.md has the conventions."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from help_text import find_unknown_words, list_options, read_help_texts
from lockstep_command import BINARY, PROJECT_ROOT
from server_process import find_free_port, wait_until

PAGES = {
    str(path.relative_to(PROJECT_ROOT)): path.read_text()
    for pattern in ("*.md", "docs/*.md", "examples/*/*.md")
    for path in sorted(PROJECT_ROOT.glob(pattern))
}
TEST_BLOCK = re.compile(r"^```sh test\n(.*?)^```\n(?:\n```text output\n(.*?)^```)?", re.MULTILINE | re.DOTALL)
# At the start of an indented line or of a line in a code block, after `--`, or at the start of inline code.
COMMAND_LINE = re.compile(r"(?:^(?: {4,})?|`|-- |&& )(?:[./]*build/)?lockstep ([a-z-][^\n`|#;]*)", re.MULTILINE)
EXAMPLE_API_ADDRESS = "127.0.0.1:7471"


def create_checkout(directory):
    """Creates what a page's commands expect of the project's root after `make`."""
    for name in ("examples", "workloads"):
        shutil.copytree(PROJECT_ROOT / name, directory / name, ignore=shutil.ignore_patterns(".lockstep", "output"))
    (directory / "build").mkdir()
    (directory / "build/lockstep").symlink_to(BINARY)


@pytest.mark.parametrize("page", [page for page, text in PAGES.items() if TEST_BLOCK.search(text)])
def test_commands_succeed_and_print_what_the_page_shows(page, tmp_path):
    create_checkout(tmp_path)
    blocks = TEST_BLOCK.findall(PAGES[page].replace(EXAMPLE_API_ADDRESS, f"127.0.0.1:{find_free_port()}"))
    script = "".join(f"exec >{tmp_path}/block-{index}.txt\n{commands}" for index, (commands, _) in enumerate(blocks))
    environment = os.environ | {"PATH": f"{tmp_path}/build:{os.environ['PATH']}"}
    command = ["bash", "-euxo", "pipefail", "-c", script]
    with subprocess.Popen(command, cwd=tmp_path, env=environment, start_new_session=True) as shell:
        try:
            # The shell is not reaped yet, so its id still names the group of its background commands.
            options = os.WEXITED | os.WNOHANG | os.WNOWAIT
            wait_until(lambda: os.waitid(os.P_PID, shell.pid, options), f"the commands of {page}", 600)
        finally:
            os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0
    for index, (_, expected_output) in enumerate(blocks):
        assert not expected_output or (tmp_path / f"block-{index}.txt").read_text() == expected_output


@pytest.mark.parametrize("page", PAGES)
def test_command_lines_use_existing_commands_and_options(page):
    command_lines = COMMAND_LINE.findall(PAGES[page].replace("\\\n", " "))
    assert not {line: words for line in command_lines if (words := find_unknown_words(line))}


@pytest.mark.parametrize("page", PAGES)
def test_relative_links_resolve(page):
    targets = re.findall(r"\]\((?!https?:)([\w./-]+\.\w+)(?:#[\w-]+)?\)", PAGES[page])
    assert not [target for target in targets if not ((PROJECT_ROOT / page).parent / target).exists()]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES)
def test_linked_headings_exist(page):
    path = PROJECT_ROOT / page
    links = re.findall(r"\]\(((?:[\w./-]+\.md)?)#([\w-]+)\)", PAGES[page])
    assert not [anchor for target, anchor in links if anchor not in list_anchors(path.parent / (target or path.name))]


def test_every_command_and_option_is_documented():
    documented_options = set(re.findall(r"--[a-z0-9-]+", "".join(PAGES.values())))
    for command, help_text in read_help_texts().items():
        assert not command or f"`{command[0]}" in PAGES["docs/configuration.md"]
        assert not list_options(help_text) - documented_options, command
