# A node with little room filled its disk again as it caught up

`catching_up_fills_a_disk`. Fixed.

**Who found it.** A test.

**How it showed.** A node that had been full started with 6 MiB free, fetched the entries that it had missed, and exited again.

**The cause.** A fetch did not ask the disk's account.

**The fix.** Each piece is charged. A replica that nobody waits for leaves one that does not fit, and stays behind; its leader offers it again at each beat.
One that its shard needs goes ahead, since the piece may well fit, and may be what frees room. Entries that a leader pushes are paced only by their hosts, so a disk that fills well before the others still ends its node, as is promised.

**Test.** `TestReplicaCatchesUpOnlyAsFarAsItsDiskHasRoom`.

**Cost.** A node catches up at no more than a quarter of its free space a second.
