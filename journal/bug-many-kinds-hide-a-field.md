# In a list of very many kinds, an old host may drop a newer zero

`many_kinds_hide_a_field`. Open. It is what is left of [`marshaler_drops_zero`](bug-marshaler-drops-zero.md).

**Cause.** An unmarshaler may read a member in one kind of element and not in another, so each new kind is probed. But a value that has been 64 others is taken
for data, such as an id, and no longer for the name of a kind. After that, a zero that one more kind does not read is put down to `omitempty`. So it is after eight kinds,
in a value of hundreds of KiB whose type objects to a shortened list. A stored value that is not zero is never dropped.

**Test.** `TestBugManyKindsHideAField`, which is expected to fail.

**Tried.** Probing every element. That takes several decodes for each, on every read, so a large state whose field had gained `omitempty` would use up the probes and stop for good.
