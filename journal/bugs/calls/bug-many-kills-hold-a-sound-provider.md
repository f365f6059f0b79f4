# Many kills in a row had a sound provider held

`many_kills_hold_a_sound_provider`. Fixed in part, and still open.

**Who found it.** A test.

**How it showed.** After 15 faults in about a minute, one node failed all calls to the payment service for over 30 s: "several calls of its provider were each running at 3 deaths of a node". No check of safety failed.

**The cause.** `holdsProvider` holds a provider once two of its calls have each been running at three deaths. 79a1140c has the same rule. It lacked two facts:

- **That a call had since been answered.** Such calls counted for ever, and each later kill made the hold eight times as long.
- **Which process had died.** A node that started from an old copy of its disk read the same record again, and told of it as a new death.

**The fix.** The history lists the suspect calls that have returned an answer in a node, and peers are told. Those say nothing against their provider. A call that has returned an error still counts, since its answer may be what kills.
The recorder names its process, and a death's id follows from that.

**Test.** `TestCallsThatHaveBeenAnsweredSayNothingAgainstTheirProvider` and `TestEachDeathCountsOnce`. Both failed before. The failure of `TestLostDisks` has not been repeated, so that these caused it is an inference.

**Cost.** Two fields in the history. Earlier releases ignore them, and hold as before. After a kill, the answers to the calls that it cut short cause some more warnings between nodes.
A call that is answered, and leaves behind a goroutine that exits, no longer counts against its provider. Its own hold is unchanged.

**What is left.** Two calls that a slow service leaves unanswered, each through three kills, still hold the provider: `TestBugKillsHoldAProviderWhoseCallsAreStillUnanswered`.
A process cannot record that it ended itself. Go has no public hook in `os.Exit`, only the parent learns the status, and a provider that takes all memory ends by SIGKILL too.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
