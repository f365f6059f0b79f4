# Large timers that were due together took a node past its memory

`large_timers_outgrow_memory`

**How it showed.** 450 timers with messages of 1 MB came due together, on a node with one core and `--memory 256MiB`.

**Cause.** A timer's message is read when its turn is screened, but was claimed only just before its handler ran. In between, any number of turns waited for a place with their messages in hand.

**Fix.** A job claims its message as soon as that has been read. If there is no room it drops the message, waits holding nothing, and reads it again.
The same goes for sequels and parked messages, which are read in the same place.

**Test.** `TestBugLargeTimersOutgrowMemory` measures the heap while the timers wait, and sees each fire once. With real processes the node now peaks at 187 MiB (one run).

**Cost.** A timer that finds no room is read twice.

**Attacked.** By reading only. A job that finds no room has written nothing, is screened again from the start, and keeps the claim that it waited for. So it neither fires twice nor goes round for ever.
