# Reads of binary states were counted by their stored size

`binary_views_outgrow_memory`

**How it showed.** [Journal 105](../../decisions/105-keeping-within-memory.md) listed it as open. In a test, 40 reads of states that are stored in a byte, and are 2 MiB as JSON, all made that JSON at once.

**Cause.** A read claimed four times the stored state. The JSON was counted only once it was made, and any number of reads could be making theirs.

**Fix** ([`views.go`](../../../internal/host/views.go)). For each type with a binary state the host remembers how much its states have lately grown as JSON, and a read reserves that.
Only a few make JSON at once, so that the others learn of a surprise before they repeat it. A view that hangs holds the others up for 250 ms at most, once any view has ended.

**Test.** `TestBugBinaryViewsOutgrowMemory`.

**Cost.** Reads of binary states pass a channel more; not measured. States that are stored as JSON are read as before.

**What is left.** The few reads that meet a surprise overdraw the workspace, as a handler's first large runs do. So do more, if those few take over 250 ms and earlier states were small. That is [an open bug](bug-slow-views-outgrow-memory.md).

**Attacked.** By reading only. Who has a place never waits for the workspace, and the place comes back after an overrun or `runtime.Goexit` too.
If all of a type's first views hang, its other reads wait until those overrun, once in a process's life.
