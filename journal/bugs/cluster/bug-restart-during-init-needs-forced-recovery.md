# A new cluster never served if most founders restarted during `init`

`restart_during_init_needs_forced_recovery`. Fixed. It broke P8 and P34. There was no data yet to lose.

**Who found it.** One of our testers.

**How it shows.** Two of three nodes are killed after `init` has reserved them, and before they have saved the table. They start again, and no send gets through. A second `init` gets 409.

**The cause.** A disk draws a new identity at each start until it has enrolled. The table names identities that are gone, and one voter of three cannot admit their successors.

**The fix.** A founder saves its identity when `init` reserves it. After a restart it is still a stranger. But if the table has never changed and names that identity,
it writes the enrolment that it missed, and starts again. It is then a member that crashed just after enrolling, and the witnesses judge its disk as any other's.
Its sync number stands still meanwhile, so an old copy cannot outgrow the marks that expose it. [After a change of the table](bug-late-joiner-shuts-out-restarted-founders.md) it does so only if it is refused as a new disk.

**Tests.** `TestBugRestartDuringInitNeedsForcedRecovery`. `TestFolderFromDuringInitIsAnOldCopy` guards against the harm of the earlier attempt.

**Cost.** `init` takes one more sync on each founder. A founder that runs 79a1140c saves nothing, and is a stranger as before.

**Tried, and undone.** Each store noted the identity under which it was reserved. If it later had another, that was to prove that the first had never voted, and the cluster then recovered by itself.
The tester's script held. But the proof is true only of a store, and not of a copy of it: [an old folder then emptied shards](bug-old-folder-of-a-founder-empties-its-shards.md). And it did not help if all three founders restarted.

**Other fixes that were weighed.**

- *Save the identity with the reservation, and trust it.* A copy of the folder from then would later start as a member that has forgotten its votes. See [the attempts at the like bug](../recovery/bug-second-node-dies-as-it-joins.md#what-is-left).
- *Recover without an operator,* as that bug's fix does. But here the other founders are a majority, and may have served before their volumes failed to mount. The first node can rule that out only if it has given none of them the table,
  which leaves half of the window. And the shards would count as recovered for good.
- *Found in two steps,* so that no node serves until a majority has enrolled and the first node has said so. Until then it could found afresh. It needs a way for an enrolled disk to leave a cluster that never began.
