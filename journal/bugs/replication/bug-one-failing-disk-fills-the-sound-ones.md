# One failing disk filled the sound ones

`one_failing_disk_fills_the_sound_ones`.

**Who found it.** One of our testers.

**How it showed.** One node's fsyncs took 5 s. Within a minute the other two disks of 640 MiB were full, and every send got 429, or a leader exited. No release had this bug.

**The cause.** [The fix for slow snapshots](bug-slow-disk-gets-its-snapshot-again.md) let a receiver keep its sender waiting without a limit, and a leader keeps its whole log meanwhile.

**The fix.** Once a node's logs have outgrown their room, it gives up a snapshot whose receiver has taken nothing for 10 s, as it did before. [A wider rule](bug-narrow-link-fills-the-sound-disks.md) has since taken its place.

**Test.** `TestBugOneFailingDiskFillsTheSoundOnes`.

**Cost.** A very slow disk is not rebuilt while the writes outrun the room of the sound ones.
