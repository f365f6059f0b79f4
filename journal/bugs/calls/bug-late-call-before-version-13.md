# After a release at version 12, a late call is paid twice

`late_call_before_version_13`. Both bugs of this entry have since been fixed: see [decision 540](../../decisions/540-settling-the-books-for-every-loss.md).

**Who found it.** A trial of [decision 410](../../decisions/410-late-calls-wait-until-the-books-are-settled.md) on real nodes.

**How it shows.** Upgraded nodes are held at `--cluster-version 12`, and restored. `calls release --yes` said that the unnamed calls of earlier work were parked until `calls settle`.
A repeating timer's calls left all the same, also once the version had risen. With an actor of a random key on the path, the bank takes 1,800 for an order of 900.

**The cause.** The table says from version 13 on whether the books are settled. So this is what is left of [`made_up_key_changes_a_calls_key`](bug-made-up-key-changes-a-calls-key.md), which was closed whole.

**Mended.** The command now says what the cluster does.

**What is left.** The nodes may store nothing new at version 12. To count every earlier release as unsettled once the version rises would park the timers' calls of each cluster that was ever restored, in the middle of its upgrade. That was not built.

**A second loss** has a like gap at version 13. A release that knows all the keys which it is given settles the books, also those that an earlier loss had left unsettled, and the late call of the first loss is then paid twice.
The keys must go back to the first loss, and the manual now says so for unsettled books too. Nothing checks that: a backup does not have the state, and `status` hides it under the second hold.
`calls settle` after the second loss does the same. That is open as `second_loss_settles_the_first`.

**Tests.** `TestBugLateCallBeforeVersion13`, `TestBugSecondLossSettlesTheFirst`, `TestCallsAreReleasedOnlyWhereEveryNodeParksRepeats`.
