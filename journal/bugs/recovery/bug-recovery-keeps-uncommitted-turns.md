# A recovery kept turns that were never committed, and did not say so

`recovery_keeps_uncommitted_turns`

**How it shows.** A host is cut off, and runs a turn that it cannot commit. The other two replicas elect a host, acknowledge other turns at the same positions, and are lost.
`recover` restarts the shard with the first host's turn in their place.

**Why the turn cannot be dropped.** Take a second story. The host's entry reaches one follower just before the cut. That one is elected, commits it, and acknowledges it to the
client's retry. Then the same two disks are lost. The survivor's disk is the same in both stories, byte for byte. To drop the entry would lose an acknowledged turn that a disk still has.
To keep it applies a message that was sent, once, and whose sender was never told by that host that it was not applied. So it is kept. The turns that it stands in place of are on no disk.

**Fix.** The plan now counts, for each shard, the entries at the end of the log that no survivor knows to be committed (`unconfirmed`), and says what that means. All before them are history.

**Test.** `TestPlanCountsTheEntriesThatACutOffHostCouldNotCommit` runs both stories.

**Cost.** A survey carries each replica's commit index.

**Attacked.** An independent reviewer agrees with the proof for a survivor that is alone. Where another survivor has a later term the plan starts from that one, and the turn is dropped.
The claim that the turn is applied once did not hold for [its mail](../mail/bug-recovery-loses-kept-mail.md), which is fixed.
