# Bug 602: the refusal of a `VARCHAR(n)` key does not name its cause

The tester of the public reports grouped by a STRING into a `VARCHAR(64)` PRIMARY KEY, and was told to use the GROUP BY columns unchanged, as the job did. The cast to the sink's type is an expression like any other in the plan.
If a key column is computed from the missing column alone, the refusal now names a narrower type as a cause, and the type to declare.

Test: `test_refusal_of_a_narrower_key_names_the_type`.
