# An interrupted restore could not go on while its first node was dead

`restore_again_waits_for_its_first_url`.

**Who found it.** One of our testers.

**How it showed.** A restore was interrupted, and the first of its three `--url` nodes died. The same command then waited for that node until `--wait` ran out, though the others had a majority.

**The cause.** Every run began by founding the cluster, which only the first node may be asked to do.

**The fix.** It first asks any node, and founds nothing if that is in a cluster which is being restored. The check that this is of the same backup follows as before.

**Test.** `TestBugRestoreAgainWaitsForItsFirstURL`. The tester's script holds.

**Cost.** One more request.
