# One crash slowed sound reads for good

`one_crash_slows_sound_reads_for_good`.

**Who found it.** One of our testers.

**How it showed.** After a crash outside any call, each read of an actor that the node had lately shown took a second. After four such crashes it got 503.

**The cause.** The calls that had last returned are suspects then, and their rehearsals wait a second for what they may leave behind. A turn does not come again, but a read has the same id until its actor changes.

**The fix.** A read that has returned counts only against its code. One that was running is waited for during an hour at most, or until a deploy.

**Test.** `TestBugOneCrashSlowsSoundReadsForGood`.

**Cost.** A marshaler that leaves a deadly goroutine behind is suspected after two crashes, and no longer after one.
