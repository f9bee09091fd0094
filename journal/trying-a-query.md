# Trying a query with one command

**Problem.** Seeing a query's rows took a sink declaration with every type, and deleting the store after each edit.

| Option for a bare SELECT | Outcome |
|---|---|
| A job with a temporary store, which the printing sink stops at the LIMIT | Rejected on paper. Published rows have no order, so LIMIT would select other rows in each run, and the first row would wait for a checkpoint. |
| A LIMIT operator | Rejected on paper. It is serial, needs a stored state, and no job can end before its input does. |
| The reference engine, without a store | Chosen. Its order is the canonical one. It is slower on large input, and stops at a topic's present end. |

The statement still compiles to a print sink, so every other command takes it unchanged, and any job option selects the ordinary engine.

Flink's `datagen` uses unseeded generators and the wall clock, so only its sequences and constant ranges could be recorded. Its DECIMAL sequence fails with a ClassCastException in 2.2.0.
Here a value is a hash of the seed, the column's name and the offset. A reader then needs no resume token, and unused columns cost nothing.

Databases are resolved in the parser, since a view must keep the database that was current at its declaration. The same tokens can then name another table, so a query's source digest includes the database.

**Bug 472: LIMIT counted the changes of an updating result.** A grouped SUM with `LIMIT 1` printed 1 for a key whose sum is 9, and succeeded. The two features were built at the same time.
LIMIT is now refused there. Limiting the keys instead would never end on an unbounded table.
