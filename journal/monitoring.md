# Where metrics and the status page get their figures

**Problem.** An operator needs per-query figures of a job that may run on 1,000 nodes, and a page that is useful the moment it
opens. Nothing here is on the data path, so the options were compared by reasoning, not by timing.

| Question | Option | Outcome |
|---|---|---|
| Who exports a job's metrics? | Every node, its own share | Rejected: 8 series for each of 400 queries on 1,000 nodes are 3.2 million, and checkpointed counts exist only on the leader. |
| | The leader, from the figures that the control tree already merges | Chosen. The series change their `instance` with the leader, and skew between nodes shows only in their CPU time and memory. |
| Where is the charts' history? | In the browser | Rejected: the charts would be empty when the page is opened after a problem. |
| | 600 samples per job in the leader's memory | Chosen. |

## Wrong guesses

- **The rate of the last second would do.** Without an idle timeout, Vireo's nearly idle partitions hold the cut for up to about
  25 s, so a healthy job showed 0 events per second. The page now averages over 10 s, and names the partition above the charts.
- **The token's certificate would serve browsers.** It is Ed25519, and Chromium fails the handshake with
  `ERR_SSL_VERSION_OR_CIPHER_MISMATCH`. The API now has a second, P-256 certificate, and prefers Ed25519 for clients that offer it.
- **The backlog falls from the first sample.** A partition reports its backlog only after its first read. The progress line
  first showed 64 s for a job with about 13 s left, and no estimate after a resume. It now measures from the backlog's peak.
- **Moving overlapping boxes down would lay out the graph.** With 40 queries it shifted most operators off their sinks' rows.
  Rows from a depth-first spanning tree cannot overlap.
