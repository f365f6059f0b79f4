# A restore waited for its dead first node if the others came up late

`restore_again_still_waits_for_its_first_url`. **Fixed.** [The first fix](bug-restore-again-waits-for-its-first-url.md) had missed it.

**Who found it.** One of our testers.

**How it showed.** All nodes died during a restore. The command was run again, and all but its first `--url` node came up a few seconds later. It waited for that node until `--wait` ran out.

**The cause.** The other nodes were asked only once, at the start.

**The fix.** While the first node is out of reach, a restore asks the others in each round. Once one is in a working cluster, it goes on to check that this is being restored from the same backup. Only the first node is ever asked to found one.

**Test.** `TestBugRestoreAgainStillWaitsForItsFirstURL`.

**Cost.** While the first node is down, each other that hangs adds a time-out to the round.
