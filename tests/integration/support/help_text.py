"""Reads the commands and options from `lockstep --help`."""

import functools
import re

from lockstep_command import PROJECT_ROOT, run_lockstep


@functools.cache
def read_help_texts(command=()):
    """Returns the help of `command`, a tuple of words, and of every command below it, by command."""
    texts = {command: run_lockstep(PROJECT_ROOT, *command, "--help").stdout}
    section = texts[command].partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name in re.findall(r"^  ([a-z-]+)", section, re.MULTILINE):
        texts |= read_help_texts((*command, name))
    return texts


def list_options(help_text):
    return set(re.findall(r"^ {2,6}(?:-\w,)?(--[a-z0-9-]+)", help_text, re.MULTILINE))


def find_unknown_words(command_line):
    """Returns the command and the options after `lockstep` that do not exist."""
    help_texts = read_help_texts()
    words = command_line.split()
    command = max((command for command in help_texts if tuple(words[: len(command)]) == command), key=len)
    if not command and not words[0].startswith("--"):
        return words[:1]
    options = re.findall(r"(?<!\S)--[a-z][a-z0-9-]*", command_line)
    return [option for option in options if option not in list_options(help_texts[command])]
