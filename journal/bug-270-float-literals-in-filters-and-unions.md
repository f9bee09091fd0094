# Bug 270: A literal cast to FLOAT still differs in ranges and UNION ALL

Found by the tester of the later SQL fixes. It is the rest of bug 245.

## How it showed

With a DOUBLE `d` of 0.1:

| Query | Flink | Lockstep | 256570b and 897b4eb |
|---|---|---|---|
| `WHERE d BETWEEN CAST(0.1 AS FLOAT) AND 1.5` | Keeps the row | Drops it; it kept it before e207588c | Wrong |
| `SELECT ABS(d) BETWEEN CAST(0.1 AS FLOAT) AND 1.5`, also with ROUND or COALESCE | FALSE | TRUE | Right |
| `SELECT CAST(0.1 AS FLOAT), CAST(0.2 AS FLOAT) ... UNION ALL SELECT f, CAST(0.3 AS FLOAT) ...` into DOUBLE columns | 0.3 | 0.30000001192092896 | Wrong |

A range in a conjunction of three comparisons, and a literal of UNION ALL below a filter, differ too. DOUBLE literals such as `0.1E0` give equal rows.

## Promise

Committed rows equal Flink's (docs/equality.md).

## Cause

Calcite's `SargCollector` merges all comparisons of a column, field or cast with literals in one AND or OR, and converts their digits to the common type. `RecastRangeBounds` acted
on the syntax of two comparisons, of any operand. In a union, the cast of the first column added a projection that hid the second one's literal.

The assumption that a union keeps the written digits was wrong too. Flink reduces a FLOAT constant to 7 significant digits, so `CAST(0.123456789 AS FLOAT)` becomes 0.1234568 once it
passes a subquery, and so does a column that a filter equates with it.

## Fix

- `UnifyRoundedBounds` runs wherever a connective is built, so also when filters merge. With a redundant bound, the type depends on whether Flink eliminates it first, which differs between
  WHERE and the select list. That is refused, and the rewrite in the message has the earlier literal.
- `RecastLiteralColumns` follows every cast of the planner through filters and unions. A constant that all inputs share is rounded.
- A computed FLOAT constant has 7 digits. A column with a constant that 7 digits change is refused.

About 200 written and 780 generated queries were run on Flink; each now has Flink's rows or is refused. The generated conditions mostly have redundant bounds. One of a further 260 hung Flink's planner.

Cost: the two refusals also hit some queries whose rows were right. No recorded plan changed.

## Test

The cases `float_literal_range_in_where`, `float_literal_range_of_function`, `float_literals_in_two_union_columns`, `rounded_literals_in_ranges` and `rounded_literals_in_columns` fail without
the fix. `TypeRefusals.ConstantThatDependsOnTheOrderOfFlinksRulesIsRefused` has the refusals.
