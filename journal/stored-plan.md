# Storing the plan

Every node compiles the SQL again and must reproduce the saved hashes, so a change of the planner, or of an error text that is a
literal in the plan, can orphan state. A table's id is its position, so declarations cannot move.

## Design

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Where the plan lives | `JobSpec.plan`. The spec and the identity are one object under `definitions/`, and a manifest refers to it by key and checksum. In memory and in savepoints the manifest stays whole. | A separate type in memory, which changes every reader of `spec()` and `identity()`. |
| Encoding | One list of members for each struct, for both directions. Its structured binding stops compiling when the struct gains a member. | Protocol Buffers: two conversions for each struct, and a forgotten field is silent. |
| Kernels, which are closures | Each keeps the call that selected it. Loading resolves that call again over placeholders, and refuses another result. | Resolving the final expression: the planner replaces arguments after binding, and `PARSE_URL` and `ARRAY_JOIN` tell a default argument from a written one. |
| Unchanged queries | Admission compiles all the text, for its refusals, and then takes the stored plan of each query whose tokens, views and tables have the same digest. | Not binding them: a stored query could not be reported with a new refusal. |
| Table ids | By name. A sink also keeps its id by its location or its queries. | |
| Error texts | A check has a name and a fixed id, which is the hash of its former text. | A new fingerprint version: every state key and each marker's plan hash would change. |

`ShareChecks` moves into the physical planner. Otherwise a stored query would keep the checks of a removed one.

## Mistakes

- The writer identified shared objects by address. A kernel's parameters are temporary, so addresses were reused and calls got the
  parameters of other calls. Most jobs were refused; with equal types the kernel would have been wrong. The map now owns its keys.
  The round trip over the recorded plans showed it in its first run, but that run came only after all the code was written. Write that test first.
- `BuildManifest` did not copy the reference to the definition, so every checkpoint wrote one (bug 440). Writing a definition whenever
  the checksum differs hid that; an assertion would not have.
- A redeclared table was matched by its name without the number, so `t` took the id of a table named `t_1` (bug 438).
- A structured binding checks the number of members, not their order. Three members of `Expression` were first listed in another order.
  A recorded definition must guard the order.

## What remains

- `docs/upgrading.md`, and "State identity" in `docs/checkpoint-format.md`. The tests for secrets in the store must also decompress the plan.
- `QueryId`, records by query id, and one `JobEdit`.
- A test that changes the planner under a running job, and a recorded definition.
- A hint on a source still declares another table, and a source cannot be renamed.
- After the declarations of two sources are swapped, the job keeps its order of ties, and a backfill of the new text has the other.
- `HasRedefinedState`, `FormerState` and the readers of version 1 join blocks are still outside `src/migration`.
