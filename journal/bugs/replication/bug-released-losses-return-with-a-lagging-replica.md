# Released losses were listed again if a recovery kept a replica that missed the release

`released_losses_return_with_a_lagging_replica`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Three lost fees were made up for, a replica of their receiver went down, and the losses were released. A second forced recovery kept that replica. The receiver had all its fees, and `keelhaul mail` listed three as lost.

**The cause.** [A release is a row in the receiver's slice](../mail/bug-restore-lists-released-mail-as-lost.md), and goes back with it. The making up comes before the release, so a replica can have the one without the other.
It is an ordinary message, so that replica has the same list as one that lacks it.

**The fix** records two facts, from cluster version 13 (`internal/journal/losses_released.go`).

- Before a release, the sender saves it with the position and token of the receiver's last turn. A replica that has the listed row and that turn lacks only the release, and its scan takes that over.
- A listed row has the epoch in which it was first listed. If that is an earlier one, or the sender has noted a release of those numbers, the list says `listed_before`.

[The sketch](../../decisions/356-twelve-proofs-checked.md) had only the first, and nothing for the case that both ends go back. The second needs no other shard: making up follows the listing in one log, so a replica with any of it has the row.

**A wrong first version** took the release over on the turn alone. `TestBooksBalanceThroughDrawnRecoveriesAndReleases` then lost fees in 6 runs: its operator makes up just *after* the release, so the turn is an old one, which a replica from before the first recovery has too.
Such a replica never had the list, and can have no making up. So the release now names the very row that it took off.

**Cost.** A release needs the senders' shards to answer, and writes a row at each. A scan reads the notes of every sender, where it read those of recovered ones. Plain use pays nothing.
A row that was listed below version 13 has no epoch, and counts as listed before unless the shard has had just one recovery.

**Tests.** `TestReleasedLossIsListedAgainOnlyIfItsMakingUpMayBeLost` has six replicas. Also `TestReleaseIsTakenOverOnlyWithItsVeryTurn` and `TestLossIsNotReleasedUntilItsSenderHasNotedThat`.
The tester's script, on five real nodes, now ends with 4 of 4 fees and none listed.
