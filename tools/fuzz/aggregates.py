"""Generates aggregate calls."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random

from .columns import NUMERIC_KINDS, SCALAR_KINDS, Column, Kind
from .expressions import generate_condition
from .relations import Window

VARIANCE_FUNCTIONS = ("VAR_POP", "VAR_SAMP", "STDDEV_POP", "STDDEV_SAMP")
FIRST_AND_LAST = ("FIRST_VALUE", "LAST_VALUE")
# The weight of each function, and the kinds that it accepts.
FUNCTIONS = {
    "COUNT": (4.0, SCALAR_KINDS),
    "SUM": (5.0, NUMERIC_KINDS),
    "AVG": (2.0, NUMERIC_KINDS),
    "MIN": (2.0, SCALAR_KINDS),
    "MAX": (2.0, SCALAR_KINDS),
    "LISTAGG": (1.0, (Kind.STRING,)),
    "ARRAY_AGG": (1.5, (*SCALAR_KINDS, Kind.ROW, Kind.ARRAY)),
    **dict.fromkeys(FIRST_AND_LAST, (1.0, (*NUMERIC_KINDS, Kind.STRING, Kind.BOOLEAN))),
    **dict.fromkeys(VARIANCE_FUNCTIONS, (0.15, NUMERIC_KINDS)),
}
# Flink's planner rewrites these functions into each other if that saves calls.
RELATED_WEIGHTS = {"COUNT": 3.0, "SUM": 4.0, "AVG": 4.0, "MAX": 1.0, **dict.fromkeys(VARIANCE_FUNCTIONS, 0.25)}


@dataclass(frozen=True)
class AggregateCall:
    sql: str
    function: str
    result: Column
    is_distinct: bool = False
    is_order_sensitive: bool = False


def check_order_sensitivity(function: str, argument: Column) -> bool:
    if function in ("COUNT", "LISTAGG", "ARRAY_AGG", *FIRST_AND_LAST):
        return function != "COUNT"
    can_overflow = argument.kind == Kind.DECIMAL and (argument.may_overflow or function in VARIANCE_FUNCTIONS)
    return argument.kind == Kind.FLOATING or (can_overflow and function not in ("MIN", "MAX"))


def get_distinct_fraction(function: str, merged_window: Window | None) -> float:
    if merged_window is None:
        return {"COUNT": 0.4, "LISTAGG": 0.3, "ARRAY_AGG": 0.3, "SUM": 0.15, "AVG": 0.1}.get(function, 0)
    # Flink refuses SUM(DISTINCT) in HOP.
    return {"COUNT": 0.4, "AVG": 0.04, "SUM": 0 if merged_window.kind == "HOP" else 0.04}.get(function, 0)


def generate_aggregates(
    random: Random, columns: Sequence[Column], names: Sequence[str], merged_window: Window | None, are_related: bool
) -> list[AggregateCall]:
    """`merged_window` is the window if it merges accumulators, which Flink refuses for some functions."""
    numbers = [column for column in columns if column.kind in NUMERIC_KINDS]
    if are_related and numbers:
        arguments, weights = random.choices(numbers, k=random.randint(1, 3)), RELATED_WEIGHTS
    else:
        arguments, weights = list(columns), {function: weight for function, (weight, _) in FUNCTIONS.items()}
    calls = []
    for name, function in zip(names, random.choices(list(weights), list(weights.values()), k=len(names)), strict=True):
        has_filter = random.random() < (0.05 if are_related else 0.2)
        suffix = f" FILTER (WHERE {generate_condition(random, columns)})" if has_filter else ""
        calls.append(generate_call(random, function, arguments, name, suffix, merged_window))
    return calls


def generate_over_calls(
    random: Random, columns: Sequence[Column], names: Sequence[str], is_bounded: bool, allows_lag: bool
) -> list[AggregateCall]:
    arguments = [column for column in columns if column.kind in SCALAR_KINDS or not is_bounded]
    calls = []
    for name in names:
        if allows_lag and columns and random.random() < 0.4:
            argument = random.choice(columns)
            options = random.choice(("", "", ", 0", ", 2", ", 7", f", 1, {argument.name}"))
            calls.append(
                AggregateCall(f"LAG({argument.name}{options})", "LAG", replace(argument, name=name), False, True)
            )
            continue
        function = random.choices(list(FUNCTIONS), [max(weight, 0.4) for weight, _ in FUNCTIONS.values()])[0]
        call = generate_call(random, function, arguments, name, "", None)
        # A bounded list refuses DISTINCT, and the output of an unbounded one is quadratic without it.
        if call.function in ("LISTAGG", "ARRAY_AGG") and call.is_distinct == is_bounded:
            call = generate_call(random, "SUM", arguments, name, "", None)
        calls.append(call)
    return calls


def generate_call(
    random: Random, function: str, columns: Sequence[Column], name: str, suffix: str, merged_window: Window | None
) -> AggregateCall:
    arguments = [column for column in columns if column.kind in FUNCTIONS[function][1]]
    arguments = [column for column in arguments if column.sql_type or function != "ARRAY_AGG"]
    count_column = Column(name, Kind.INTEGER, "BIGINT")
    is_invalid = not arguments or (merged_window is not None and function in FIRST_AND_LAST)
    if is_invalid or (function == "COUNT" and random.random() < 0.3):
        return AggregateCall("COUNT(*)" + suffix, "COUNT", count_column)

    argument = random.choice(arguments)
    is_distinct = random.random() < get_distinct_fraction(function, merged_window) and argument.kind in SCALAR_KINDS
    delimiter = ", '; '" if function == "LISTAGG" and not is_distinct and random.random() < 0.4 else ""
    takes_null_treatment = function == "ARRAY_AGG" and not suffix  # Flink refuses it together with FILTER.
    null_treatment = random.choice(("", "", " IGNORE NULLS", " RESPECT NULLS")) if takes_null_treatment else ""
    sql = f"{function}({'DISTINCT ' if is_distinct else ''}{argument.name}{delimiter}{null_treatment}){suffix}"
    if function == "COUNT":
        result = count_column
    elif function == "ARRAY_AGG":
        result = Column(name, Kind.AGGREGATED_ARRAY, f"ARRAY<{argument.sql_type}>")
    elif function in ("MIN", "MAX", *FIRST_AND_LAST):
        result = replace(argument, name=name)
    else:
        has_special_values = argument.has_special_values or function in VARIANCE_FUNCTIONS
        result = Column(name, argument.kind, has_special_values=has_special_values, may_overflow=argument.may_overflow)
    return AggregateCall(sql, function, result, is_distinct, check_order_sensitivity(function, argument))
