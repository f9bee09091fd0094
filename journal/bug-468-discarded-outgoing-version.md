# Bug 468: a later edit discarded an outgoing version

During a switch, dropping a source column that only the outgoing version read discarded its open windows, even with `--open-windows finish`. That option's check looked only at
queries that the edit replaced, and the version counted as removed.

Widening that check would have left the default unsafe, because the SQL shows the column as unused. So an edit may discard an outgoing version only with `discard`,
or together with a current query of its sink, which leaves a gap anyway.
