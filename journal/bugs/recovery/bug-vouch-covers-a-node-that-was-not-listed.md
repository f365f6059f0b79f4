# `vouch --all` covered a node that it had not listed

`vouch_covers_a_node_that_was_not_listed`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A machine booted from an old snapshot while the question was on the screen. The operator's true yes covered it, and 20 actors lost an acknowledged turn.

**The cause.** The confirmation did not say what had been shown.

**The fix.** Each listed node has a `start`, of its disk and a number that its process draws. The command sends those back as `only`. Any other node is left out and named, also one that has restarted since.

**Test.** `TestVouchCoversOnlyTheStartsThatWereListed` and `TestVouchConfirmsWhatItHasListed`.

**Cost.** A node that restarts during the question needs a second command. A node of an earlier release is bound by its disk alone, and the command [confirms nothing through such a node](bug-old-node-confirms-what-is-not-so.md).
