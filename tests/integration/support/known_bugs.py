"""The mark of a test that shows an open bug from the README's known issues."""

import pytest


def mark_known_bug(bug_number, is_deterministic=True):
    """Expects the test to fail. If `is_deterministic`, a pass is an error, so that a fix must remove the mark."""
    return pytest.mark.xfail(reason=f"bug {bug_number}", strict=is_deterministic)
