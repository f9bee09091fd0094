"""Generates aggregate calls."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from random import Random

from .columns import NUMERIC_KINDS, SCALAR_KINDS, Column, Kind
from .expressions import generate_condition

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
    **dict.fromkeys(FIRST_AND_LAST, (1.0, (*NUMERIC_KINDS, Kind.STRING, Kind.BOOLEAN))),
    **dict.fromkeys(VARIANCE_FUNCTIONS, (0.15, NUMERIC_KINDS)),
}


@dataclass(frozen=True)
class AggregateCall:
    sql: str
    function: str
    result: Column
    is_distinct: bool = False
    is_order_sensitive: bool = False


def check_order_sensitivity(function: str, argument: Column) -> bool:
    if function in ("COUNT", "LISTAGG", *FIRST_AND_LAST):
        return function != "COUNT"
    can_overflow = argument.kind == Kind.DECIMAL and (argument.may_overflow or function in VARIANCE_FUNCTIONS)
    return argument.kind == Kind.FLOATING or (can_overflow and function not in ("MIN", "MAX"))


def generate_aggregate(random: Random, columns: Sequence[Column], name: str, merges: bool) -> AggregateCall:
    """`merges` tells whether the window merges accumulators, which Flink refuses for some functions."""
    (function,) = random.choices(list(FUNCTIONS), [weight for weight, _ in FUNCTIONS.values()])
    arguments = [column for column in columns if column.kind in FUNCTIONS[function][1]]
    if function.endswith("_SAMP"):
        # Lockstep refuses to compute with the sample variance of a NOT NULL argument.
        arguments = [column for column in arguments if column.is_stored]
    suffix = f" FILTER (WHERE {generate_condition(random, columns)})" if random.random() < 0.2 else ""
    count_column = Column(name, Kind.INTEGER, "BIGINT")
    if not arguments or (merges and function in FIRST_AND_LAST) or (function == "COUNT" and random.random() < 0.4):
        return AggregateCall("COUNT(*)" + suffix, "COUNT", count_column)

    argument = random.choice(arguments)
    if function == "LISTAGG" and not (argument.is_stored or argument.is_key):
        suffix = ""  # Lockstep refuses a FILTER on the LISTAGG of a NOT NULL argument.
    distinct_fraction = {"COUNT": 0.7, **({} if merges else {"LISTAGG": 0.3, "SUM": 0.15, "AVG": 0.1})}
    is_distinct = random.random() < distinct_fraction.get(function, 0)
    delimiter = ", '; '" if function == "LISTAGG" and not is_distinct and random.random() < 0.4 else ""
    sql = f"{function}({'DISTINCT ' if is_distinct else ''}{argument.name}{delimiter}){suffix}"
    if function == "COUNT":
        result = count_column
    elif function in ("MIN", "MAX", *FIRST_AND_LAST):
        result = replace(argument, name=name)
    else:
        has_special_values = argument.has_special_values or function in VARIANCE_FUNCTIONS
        result = Column(name, argument.kind, has_special_values=has_special_values, may_overflow=argument.may_overflow)
    return AggregateCall(sql, function, result, is_distinct, check_order_sensitivity(function, argument))
