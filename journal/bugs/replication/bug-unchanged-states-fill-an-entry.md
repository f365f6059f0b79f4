# One entry took a small follower far past its memory

`unchanged_states_fill_an_entry`

**How it showed.** A host with 8 GiB answered a thousand questions to actors with 160 KiB of state. Its follower with 256 MiB went far past that.

**Cause.** A replica reads and writes the whole state even for a turn that leaves it unchanged, and holds those of all of an entry's turns at once.
Such a turn took none of an entry's room, so only the host's own workspace limited how many shared one.

**Fix.** An unchanged state counts towards filling its entry, as one that travels as a delta already did. That holds for asides too.
It does not count towards the limit on one turn, so nothing that could be saved is now refused. [Followers count these states](bug-applies-outgrow-memory.md) as well.

**Test.** `TestBugUnchangedStatesFillAnEntry`.

**Cost.** Such turns make more and smaller entries.

**Attacked.** By reading only. The size decides when an entry is full, and not whether a turn is taken.
