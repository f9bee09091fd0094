"""The cases under tests/open_bug_cases, by bug number."""

CASE_NAMES_BY_BUG = {
    85: ["append_order_idle_window_join"],
    366: ["double_to_varchar_in_simplified_case"],
    107: ["lag_not_null_default_of_null_value", "not_null_overflow_that_flink_keeps"],
    249: ["not_null_overflow_in_join_condition"],
    326: ["float_constants_of_eight_digits"],
    379: ["negated_test_of_decimal_sample_variance", "null_test_of_nullif_of_sample_variance"],
    380: ["selected_in_list_exceeds_decimal_precision", "not_null_in_list_exceeds_decimal_precision"],
    399: ["redundant_null_test_of_sample_variance"],
    402: ["lookup_in_unreachable_branch"],
    403: ["aggregate_filter_compares_window_bound"],
}
