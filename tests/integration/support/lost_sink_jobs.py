"""Reads the option that the error of a lost sink suggests."""

import re

from sink_edit_jobs import read_refusal


def read_skip_option(directory, sql):
    """Returns the option that the refusal of `sql` names."""
    return dict(re.findall(r"'(sink.skip.unpublished-output)' = '(\d+)'", read_refusal(directory, sql)))
