# A new cluster never serves if most founders restart during `init`

`restart_during_init_needs_forced_recovery`. **Open.** It breaks P8 and P34. There is no data yet to lose.

**Who found it.** One of our testers.

**How it shows.** Two of three nodes are killed after `init` has reserved them, and before they have saved the table. They start again, and no send gets through. A second `init` gets 409.

**The cause.** A disk draws a new identity at each start until it has enrolled. The table names identities that are gone, and one voter of three cannot admit their successors.

**What was changed.** `init` said that the missing nodes would join when they could. It now also says what to do if they have restarted.

**Tried, and undone.** Each store noted the identity under which it was reserved. If it later had another, that was to prove that the first had never voted, and the cluster then recovered by itself.
The tester's script held. But the proof is true only of a store, and not of a copy of it: [an old folder then emptied shards](bug-old-folder-of-a-founder-empties-its-shards.md). And it did not help if all three founders restarted.

**Other fixes that were weighed.**

- *Save the identity with the reservation.* A copy of the folder from then would later start as a member that has forgotten its votes. See [the attempts at the like bug](bug-second-node-dies-as-it-joins.md#what-is-left).
- *Recover without an operator,* as that bug's fix does. But here the other founders are a majority, and may have served before their volumes failed to mount. The first node can rule that out only if it has given none of them the table,
  which leaves half of the window. And the shards would count as recovered for good.
- *Found in two steps,* so that no node serves until a majority has enrolled and the first node has said so. Until then it could found afresh. This is the one to try. It needs a way for an enrolled disk to leave a cluster that never began.

**Meanwhile.** Empty the data folders and begin again, or run `keelhaul recover`.
