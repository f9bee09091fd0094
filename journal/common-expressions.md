# Common expressions

## Problem

Jobs with many queries repeat a call with other constants around it, as in `MOD(campaign_id, 50) = 7`. Whole filters, and comparisons of plain columns, were shared already. With 400 and with 2,000
variations of Vireo's queries, that one MOD was 17% of all samples, because every filtered accumulator of every combiner computed it.

## Options

| Option | Result |
|---|---|
| Cache results in the input column, or for the routing of one batch | Not built. Without the plan it cannot know which results are used again, so it would keep all. |
| Extend `FindCommonComparisons` | Not built. It serves only aggregates, and it changes which input columns of an operator coincide, on which the logs of spilled state depend. |
| A last pass over the physical plan | Chosen. It prepends columns to a stream and rewrites the transforms that read it. No operator's input changes. |

A call is shared if it cannot fail and some consumer evaluates it for every row, so sharing adds neither work nor an error. AND and OR of cheap operands are not shared: each consumer copies the list of
columns, which by estimate costs more. Aggregates read a stream of their own, so a call that they have in common with other operators is computed twice.

## Figures

On a loaded machine, one thread, 4 million generated events, including the generator.

| Change | Measure | Before | After |
|---|---|---|---|
| The pass | User CPU-s of 400 queries, alternating | 6.81, 6.15, 6.61 | 4.78, 4.48, 5.04 |
| Binding each aggregate once in `GroupByCombiner` | User CPU-s of `explain` for 2,000 queries, one run; the same plan | 5.2 | 1.3 |

Vireo itself has one further common comparison, so it gains nothing measurable.

## Headroom

With 2,000 queries the profile is now flat. The allocator has 7%. The constructor of `InputPrefetch` has 2%, because each member of a shared operator prefetches all columns of its input.
MOD by a constant still divides, which is 3% of the workload `unshared`.
