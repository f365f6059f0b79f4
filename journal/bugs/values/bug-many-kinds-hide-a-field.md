# In a list of very many kinds, an old host dropped a newer zero

`many_kinds_hide_a_field`. It was what was left of [`marshaler_drops_zero`](bug-marshaler-drops-zero.md).

**Cause.** An unmarshaler may read a member in one kind of element and not in another. To save probes, one element stood for others whose neighbouring values had been seen, and a value
that had been 64 others was taken for an id. So a zero that one more kind did not read was put down to `omitempty`. The same guess dropped a zero in a list of two, if the kind lay in
a nested object. And in a client's body it dropped a fee that was not zero.

**Fix.** No element stands for another. All the empty members of one name are given a value at once, and the type reads and writes the whole (`internal/schema/probe_echo.go`). Each that comes back
in its own element is proved to be read, for one decode in all. The rest are probed one by one. If the probes run out, the value is refused, with an error that says so, and stays as it is stored.

**Tests.** `TestBugManyKindsHideAField` and `TestNoElementVouchesForAnother`. `TestLargeValuesAreNotTooManyToProbe` is unchanged.

**Cost.** None where a value is written as it was read. Otherwise it is paid on each read until the value is saved again. In one run on a busy machine, 300,000 elements (8 MB) whose field had
gained `omitempty` were read in 3.6 s, or in 9.7 s if the type refused the trial value.

An actor now waits, where it did not, if all of these hold: a field in many elements has gained `omitempty` behind an unmarshaler; the type refuses the trial value, and no element has another;
and it refuses a shortened list. A release without that `omitempty` frees it. A client's body in which very many members are read and not written may be refused as too many to check.

**Rejected.** Only probing every element. That takes several decodes of the whole for each, where the type refuses a shortened list, so such a state would stop for good.
