"""The cases under tests/open_bug_cases, by bug number."""

CASE_NAMES_BY_BUG = {}
