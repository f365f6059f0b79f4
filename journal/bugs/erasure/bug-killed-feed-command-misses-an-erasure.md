# The feed command, killed in its first page, never told of an erasure

`killed_feed_command_misses_an_erasure`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `keelhaul feed --start copy --cursor-file` was killed while it printed its first page. An actor of that page was erased before the next run, and the reader kept its state for good.

**The cause.** No place was saved until the first page was printed, so the next run began another copy, from a later place.

**The fix.** The first page is saved in `FILE.first` before it is printed, as the webhook sink does. The next run prints it again, and goes on after it.

**Test.** `TestFeedThatEndsInItsFirstPageMissesNoErasure`.

**Cost.** After such a kill, that file has the page's states until the next run.
