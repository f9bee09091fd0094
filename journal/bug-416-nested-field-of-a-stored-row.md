# Bug 416: an unused nested field changes a join's state

**How it showed.** A field was added to a ROW column of a temporal join's table. The job was refused, although the manual calls unused source columns harmless.

**Cause.** `PushFieldAccess` only merges a Calc with the scan below it. A field access above a join stays there, so the join stores the whole ROW, and its saved rows have the earlier type.
The refusal is right for that state. The manual and the message were wrong.

**Considered, not built.**

- Pushing field accesses below stateful operators. It would also shrink the state, but helps no existing job, changes the recorded plans, and changes which malformed fields are decoded.
- Narrowing the ROW after the scan for a kept query. It needs a proof that nothing observes the whole ROW, such as a key or a cast to STRING, and a function that fingerprints see through.

**Decision.** The refusal and the report of a replaced query name the column, and a second table as the way forward. A computed column avoids the limit in a new query.
The message is conditional, since stores up to release 0.3.0 have only a hash of the earlier type.

**Test.** `tests/integration/job_changes/test_nested_field_changes.py` follows both ways, and checks every row.
