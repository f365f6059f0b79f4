# One node's narrow link filled a sound node's disk

`narrow_link_fills_the_sound_disks`.

**Who found it.** One of our testers.

**How it showed.** One node's links carried 10 Mbit/s, less than the writes. Its leader had 331 MiB free, and after 44 s none, and exited. Nothing was lost. Version 7 has this bug too.

**The cause.** A leader keeps its whole log during a snapshot. [The last fix](bug-one-failing-disk-fills-the-sound-ones.md) gave that up only for a receiver that took nothing, and this one kept taking a little.

**The fix.** The disk's room decides, whatever the receiver does. Once a node's logs take more than is left free beyond its reserve, each shard that has more than its share gives up its snapshots, and the log that it kept for them. The earlier rule is gone.
That is twice the room that the shares add up to, so logs that are kept for a dead node cannot end a sound copy by themselves.

**Tests.** `TestBugNarrowLinkFillsTheSoundDisks` and `TestBugOneFailingDiskFillsTheSoundOnes`. In the tester's script the sound disks now keep 176 MiB free, and every send gets 200.

**Cost.** A replica is not rebuilt while the writes during one copy take more than half of its leader's spare room. The copy is begun again and again, and the shard counts as under-replicated.

That limit was too low, and [has been raised](../recovery/bug-rebuild-is-begun-again-for-ever.md).
