# `status --check` passed for a node that had just died

`check_passes_for_a_node_that_just_died`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A script ended one machine of three, waited for `status --check`, and took the next. The first check passed, for up to 2 s after the death, and only a forced recovery was left.

**The cause.** The verdict went by gossip. The command had just asked every node, and ignored that one had not answered. The picture that it got could also be 750 ms old.

**The fix.** `Monitor.Vitals` gives only a picture that was gathered after its caller asked, so `doctor` and the console gain too. The verdict is healthy only if every node is in it, and ready. A check that cannot get the picture fails.

**Test.** `TestCheckNeedsTheWordOfEveryNode` and `TestANodeThatHasGoneBeforeALookHasNoReportInIt`.

**Cost.** A look that follows another waits for up to 750 ms. `--check` needs a token that may read.
