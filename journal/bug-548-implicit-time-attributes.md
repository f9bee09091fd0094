# Bug 548: a column is a time attribute only in Flink

Found by the tester of SQL.

**How it showed.** A join with two bounds on `LAG(ts)`, or on the time of a union with a table without a watermark, was a regular join in Lockstep and an interval join in Flink: 189 rows for 100. A Top-1 by such a column was a deduplication there.

**Cause.** In Flink, being a time attribute is part of a type. LAG, MIN, MAX, FIRST_VALUE and LAST_VALUE with OVER return their argument's type, and a union takes that of its first input.

**Fix.** The planner carries `ColumnTraits::implicit_time` wherever it carries an event time. `FindImplicitTimeUses` refuses a join with an equality or two bounds between times, and a Top-1 by one time, if such a column is among them. A single comparison is a regular join in both.
A cast to the column's own type ends the attribute in Flink, and gives Lockstep's earlier plan, so it keeps the state.

Making these columns event times was rejected: no watermark describes them, and LAG gives NULL, so Flink's operators drop punctual rows.

**Test.** The refused cases `lag_of_event_time_*` and `mixed_union_*`, their rewrites, `RefusalRules.ImplicitTimeAttribute` and `test_stored_rewrites.py`.
