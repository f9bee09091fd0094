"""The cases under tests/open_bug_cases, by bug number."""

CASE_NAMES_BY_BUG = {
    85: ["append_order_idle_window_join"],
}
