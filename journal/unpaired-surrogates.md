# Unpaired surrogates

## The problem

The decoder replaced half of a surrogate pair by `?`, and the recorded case `format_json_escapes` prints the escape again.
Flink holds a string from JSON as a Java object, and replaces the half only in the string's UTF-8 bytes. One field can reach
both forms in one job, and in one query.

| Use in Flink 2.2.0 | Sees |
|---|---|
| A copy, a ROW field, an ARRAY element, `CASE`, `COALESCE`, `UPPER`, `LOWER`, `\|\|`, `REPLACE`, `LPAD`, a window table function | The surrogate |
| A shuffle, UNION ALL, a MAP, `ARRAY[...]`, `CONCAT`, `SUBSTRING` | `?` |
| `=` with a literal, before a shuffle | The surrogate; not reproduced |
| The CSV sink | The surrogate, and fails; not reproduced |

## Options

None was timed.

| Option | Verdict |
|---|---|
| Keep the surrogate, and replace it before each shuffle | Rejected: it reads every string of every stateful query again. |
| The same, with a flag in each column | Rejected: every kernel and every copy of a column must propagate the flag. |
| The plan asks the scan for a second, marked column | Chosen. Both are one shared column unless the batch has a surrogate. Fast paths decline such a record, and plans with state do not change. |

The wrong guess was that every function computes on bytes: `UPPER` and `=` use the Java object.
