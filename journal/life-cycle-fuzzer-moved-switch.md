# A sink that moves during a switch

Seed 7310192 with `--profiles cluster` reported "row of a refused version" in 18 of 18 runs. The first guess, an edit that took effect although its command was refused, was wrong.

The sequence replaces version 5 with a switch at second 32, and moves the sink while the window from second 28 is open. The outgoing version keeps its state, like the current one,
and writes that window to the new destination. The checker knew only the current version there.

It now lets an outgoing version follow its sink. Since that accepts more rows, it also checks that such a version emits nothing from its switch time on, and that no row is in two destinations.
