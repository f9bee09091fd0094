# Bug 611: a node that was cut off from a healthy broker moved its records

It shares its cause and its tests with [bug 508](bug-508-false-outages.md), which describes it.
