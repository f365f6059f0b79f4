# A vouch switched the stamps off for as long as the process ran

`vouch_excuses_later_copies`.

**Who found it.** One of our testers, by reading. A test then showed it. It was not tried on real machines.

**How it showed.** All nodes are vouched for, as after a restore of their folders. Later their machines are copied with their memory, and one copy is moved among the originals. It was heeded, though
[its stamps](../replication/bug-running-copy-outruns-its-original.md) showed another history.

**The cause.** A node that had been vouched for overruled every stamp, even of syncs that it made long afterwards.

**The fix.** It notes its sync number at the vouch, and overrules only the stamps up to there.

**Test.** `TestBugVouchExcusesLaterCopies`, and "a vouch overrules no later stamp" in `make sabotage`.

**Cost.** None.

**What is left.** A vouch still has a node own to every mark until it restarts. That is `copy_hands_out_its_table`, which is open.
