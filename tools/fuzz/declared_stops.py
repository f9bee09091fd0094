"""The documented cases in which Lockstep refuses or fails a query for which Flink may return rows."""

# Maps a part of Lockstep's message to the name under which the summary counts such queries.
REASONS = {
    "no ROW_NUMBER satisfies": "empty rank range",
    "sample variance of a NOT NULL argument": "sample variance of a NOT NULL argument as an operand",
    "Flink's LISTAGG gives ''": "LISTAGG with FILTER of a NOT NULL argument",
    "LISTAGG loses its delimiter": "LISTAGG with FILTER and a delimiter in a session",
    "cannot use IS [NOT] DISTINCT FROM": "IS NOT DISTINCT FROM in a subquery",
    "Flink matches no outer row whose": "correlated OR over a nullable column",
    "between functions of the two event times": "join with a third comparison of event times",
    "iteration order of a hash table": "merged DISTINCT sum (section 14)",
    "NOT NULL DECIMAL expression overflows": "overflow of a NOT NULL DECIMAL",
    "depends on its cost estimates": "sum or average whose form Flink chooses by cost",
    "AVG of a grouping key": "average that Flink may replace by its key",
    "merges partial results, which changes": "aggregate that Flink slices by cost",
    "may replace this -0.0": "-0.0 that passes several filters",
    "is never true": "join or union with a condition that is never true",
    "may remove an aggregate": "aggregate by the keys of grouping sets",
    "drops the subtotals": "grouping sets in a subquery",
    "as an OVER aggregate": "deduplication that Flink may not recognize",
    "no output uses this aggregate with OVER": "unused OVER aggregate",
    "the elements are NOT NULL": "lookup among NOT NULL elements",
    "negative length or an empty padding": "LPAD of NOT NULL arguments as an operand",
    "the argument of ARRAY_AGG is NOT NULL": "ARRAY_AGG with FILTER of a NOT NULL argument as an operand",
    "with a NOT NULL default": "LAG with a NOT NULL default",
    "reads a TIMESTAMP as UTC": "GREATEST of TIMESTAMP and TIMESTAMP_LTZ",
    "both TIMESTAMP and TIMESTAMP_LTZ constants": "range with TIMESTAMP and TIMESTAMP_LTZ bounds",
    "inside UNNEST, Flink reads": "implicit cast inside UNNEST",
    "equates a window bound": "constant window bound",
    "temporal join is always NULL": "temporal join on a NULL key",
    "has a redundant bound": "rounded literal beside a redundant bound",
    "to 7 digits": "FLOAT constant of over 7 digits in a column",
    "decides a CASE": "constant CASE in a JSON constructor",
    "legacy HOP loses rows": "legacy HOP in a zone that skips an hour",
    "exceeds its operand's type": "candidate of IN beyond a DECIMAL's precision",
    "may omit the cast of a FLOAT or DOUBLE": "text of a number below another cast",
    "sign of this constant -0.0": "text of a parsed -0.0",
    "NOT NULL DECIMAL that can overflow": "overflow in a join condition",
    "condition on a window bound is constant": "constant test of a window bound in an aggregate",
    "sessions with the same end": "join or ranking of sessions with equal ends",
    "decides which columns a join": "constant in the condition of a join with a TTL",
}


def find_declared_reason(message: str) -> str | None:
    return next((reason for text, reason in REASONS.items() if text in message), None)
