# Bug 481: the columns that a join with a TTL stores (open)

In Flink, a row that equals a stored one renews its TTL. So the result depends on which columns the join stores, and Flink prunes them
after it has simplified the query. Bug 464 was the first case, and was answered with a list of refused forms.

The guess that this list was nearly complete was wrong. A generator made for the question gave every column three or four values,
and drew expressions in, below and above the join. 207 of the 4,723 queries that Lockstep accepted differed from Flink. The smallest
have `IFNULL` or `IS NULL` of a NOT NULL column, a CASE with equal branches, or `ARRAY[a, b][1]`. The others were not traced.

| Option | Outcome |
|---|---|
| Extend the list | Rejected: it is the mechanism's second bug, and the model of the optimizer is frozen. |
| Refuse every TTL on a regular join | Rejected: that is ordinary use. |
| Accept a TTL only if each stored column has a use that no simplification can remove, such as a key or an unchanged output | The intended fix. Not built. |
