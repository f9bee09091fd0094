# State identity and job changes

## The problem

Release 0.1.0 identified work and state by display text. A column named `user.id` and the field `id` of a row `user` print
alike, so one query was grouped by another's key. The text also held too much: the WATERMARK expression, every expression
up to the sink, and the query's start. So a constant output column discarded the open hour, a NULL event time could not be
repaired, and an added query shared nothing with older ones.

## Fingerprints

| Option | Outcome |
|---|---|
| Quote the names in the text | Fixes one collision, and leaves state tied to a printer. |
| Hash each node with its inputs | Unambiguous, but making the event time a computed column inserts a projection, which changes every hash above it. |
| Hash rows and columns apart | Chosen. A projection changes only the columns that it computes, and the event time is one constant. |

A stateful operator's fingerprint covers all its input columns in order, although an aggregate reads only some of them:
reordering operators store their input rows. An operator that runs a whole reference subtree refers to nodes by index, so its
key also covers the tree's shape. An edit that changes that shape is refused rather than restored wrongly.

## Migration

| Option | Outcome |
|---|---|
| Rewrite the stored ids | Member ids are inside blocks, and the key group of an unkeyed operator is a hash of its state id. Every block would have to be read and written again. |
| Keep naming old queries by text | They would never gain the state-keeping edits. |
| Store a map from keys to ids | Chosen. No block moves. |

The map turned out to be needed without a migration too. The id of a shared ordered operator derives from its input stream,
and a repaired time expression that can fail is evaluated in a transform of its own, which is another stream.

The cost: a query added to a migrated job shares combiners with the migrated queries, but not their ordered operators.

## Transactions

Keeping the previous manifest's key in the job record would have needed changes to garbage collection and savepoints. A change
touches no part, so the changed manifest instead embeds the fields that it replaced, and the next checkpoint omits them.

## Repeated history

A changed query that reads a table from its startup position could be limited to windows after the old query's watermark. That
is wrong if the new table starts at the latest offset or its topic has expired, because the first window would be partial, and
it does nothing for results without a window. Comparing topics does not help either, since lists and patterns overlap. Such a
change is refused. Its usual reason, a new WATERMARK, is now an edit in place.

## A change of `scan.order` beside a table with two scan modes

Each scan mode of a file table has its own positions. When another table's `scan.order` changed, a stateless union moved to the mode of
a different query and took its positions: 397,159 rows instead of 200,001. Keeping stateless file scans in watermark mode fixed that job,
but not one with a sink that needs watermarks. The change is refused instead, whenever the checkpoint has two modes for a table.
