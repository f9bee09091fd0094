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
| Table ids | By declared name, location and queries ([bug 439](bug-438-table-id-matching.md)). | |
| Values by query | Arrays indexed by `QueryId`, which is never reused. An older checkpoint's indexes are its ids, so its values need no conversion. A removed query costs 3 bytes in each checkpoint. | Protocol Buffers maps: their bytes have no fixed order, and definitions and savepoints are compared by their bytes. |
| An edit | `ComputeJobEdit` writes nothing, and returns the plan, the manifest and each query's effect with its ids. | A list of operations, as in LevelDB: nothing would replay it. |
| A backfill after sources were swapped or hinted | The exported overrides begin with the sources' names and order. | Refusing the swap, which changes nothing in the job itself. |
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
- Connectors that were created again for the stored plan lacked the partitions of `--overrides`, so a backfill started at the consumer group.
  One of 731 tests showed it, the first time that they ran on the change.
- The test of a changed planner first skipped a pass that did not change its query's fingerprints, twice. Only its control, a cosmetic edit
  that must then count as a change, showed that it proved nothing.

## Life-cycle fuzzer

The last 120 sequences of all four profiles (seeds from 9300000) had no violation. With 3 workers on a loaded machine they took 12.4 minutes and 4.7 CPU-seconds each.
Before that, 60 sequences passed, and 2 of 50 with edited declarations failed in the checker, which did not expect the digest in the name of a hinted sink.

## What remains

- 5,000 sequences of the life-cycle fuzzer.
- The unit that keeps its plan is the query's text with all columns of its tables. After a planner change, an added unused column plans the table's queries again, which can replace them.
  `submit` has the earlier SQL, and could keep the stored plan if both texts now compile alike; `run` has not.
- A hint on only some queries of a source declares another table, and a source cannot be renamed.
- `FormerState`, `SignatureScheme`, `keeps_reference_sessions`, `keeps_earlier_aggregate_forms` and the readers of version 1 join blocks are outside `src/migration`.
  So is `ConvertQueryArrays`, which every reader of a manifest needs.
- `ApplyJobToManifest` still edits its copy of the manifest in steps, and `before_change` is a copy of the fields that it modifies.
