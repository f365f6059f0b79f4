# An export gave up while its pages were arriving

`export_gives_up_while_its_pages_arrive`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Through a node of 256 MiB at 5 Mbit/s, it exited 3 with nothing written.

**Cause.** Its own pages held the node's memory while they crossed the link. Other readers were refused for a whole time-out, and the first to give up cancelled all.

**Fix.** A reader that is not served lets the others go on. When all have ended, the parts that are left are tried again, if a page was written within the time-out. Pages count, and not bytes, so that answers which always break off cannot keep it running.

**Test.** `TestAnExportGivesUpOnlyWhenNothingGetsThrough`.

**Cost.** With a shard down, an export reads the other parts before it exits 3.
