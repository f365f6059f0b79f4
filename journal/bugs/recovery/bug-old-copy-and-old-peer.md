# On three nodes, an old copy passed on the word of a peer that had gone back too

`old_copy_and_old_peer`. A node that stopped cleanly beside its last peer designated it, and after a reboot that peer alone could clear it, once.
That rested on the peer's memory, which failed in two ways.

- A peer that was itself still starting saved its grant in a sync without a number, so its page did not notice if the disk lost it.
- The peer's machine was replaced, and the node went on without it. Later the node booted from a copy of that stop, and the replaced machine came back.
  The two served their old history.

For the first, the page now also counts the syncs that save claims. For the second no evidence can exist: those two are in exactly the state of a planned
reboot with one node down. So designation is gone, and a disk without its page [always asks both other replicas](../replication/bug-snapshot-during-a-cut.md).

The tests are `TestPeerThatLostAGrantDoesNotGrantAgain` and `TestBugReplacedPeerClearsOldCopy`.

**The cost is availability.** On three nodes with one down, a planned reboot of another now stops the cluster until the first is back, or an operator
vouches. So does any restart of a node that has no page. In return, a process that restarts after a clean stop no longer needs one particular peer.
The page has eight more bytes, and the disk one more row. A designation in an older folder is ignored.

To let the grant expire, or to take it only from a peer that never restarted, was considered. Each narrows the window, and a peer that was merely frozen passes both.

**Attacked.** The count of claims let an old copy [discredit the true disk](../replication/bug-true-disk-is-taken-for-old.md), which is fixed. The wait after a planned reboot [is necessary](../replication/bug-reboot-on-three-nodes.md).
