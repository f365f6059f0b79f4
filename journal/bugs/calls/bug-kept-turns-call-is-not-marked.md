# A kept turn's call was not marked as possibly having another key

`kept_turns_call_is_not_marked`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovery kept a turn that had never been committed. Its retry had been, on the lost disks, and that one's call was paid. The list did not mark the kept call, whose key was not in the books, so it was paid again.

**The cause.** Only a call that was made under the hold got `key_may_differ`.

**The fix.** Every unnamed call that has been under a hold gets it, on a shard that was ever recovered by force. Nothing records which of its turns had been committed.

**Test.** `TestNoCallLeavesAfterLostTurnsUntilItIsReleased`, which had required such a call to be unmarked.

**Cost.** The operator looks for more calls by their requests.
