# One crash slowed sound reads for good

`one_crash_slows_sound_reads_for_good`.

**Who found it.** One of our testers.

**How it showed.** After a crash outside any call, each read of an actor that the node had lately shown took a second. After four such crashes it got 503.

**The cause.** The calls that had last returned are suspects then, and their rehearsals wait a second for what they may leave behind. A turn does not come again, but a read has the same id until its actor changes.

**The fix.** A read is waited for in that way during an hour at most, or until a deploy.

**Test.** `TestBugOneCrashSlowsSoundReadsForGood`.

**Cost.** A read that leaves a deadly goroutine behind, and is not tried again within the hour, may kill once more.

**What is left.** Those reads are slow for that hour, and after four crashes they are held for 80 s. That is **open**, as a case of [`four_kills_bar_a_message`](bug-four-kills-bar-a-message.md): `TestBugFourCrashesBarARead` is expected to fail.
Not to count a read that has returned mended both, and [was undone](bug-read-that-leaves-a-crash-behind-kills-again.md).
