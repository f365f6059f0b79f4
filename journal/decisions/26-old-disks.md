# Old disks

## The problem

A replica that forgets a vote or an acknowledgement can undo a committed write.
An empty disk is easy, since identity belongs to the disk: it is a stranger. A
restored copy has the right identity, and nothing on it says that it is old.

Each disk numbers its syncs. The number travels with Raft messages and gossip,
and each peer saves the highest that it saw, its *mark*. A starting node asks for
the marks (`internal/witness`). One mark above its own number convicts it. To be
cleared it needs a record from half of the roster, itself not counted, and an
answer from every replica peer that seems to be up. Each question is
[one packet](56-starting-a-thousand-nodes.md).

The alternatives were not measured, because they fail on their face. Rebuilding
after every restart turns a power cut of the whole cluster into total loss.
Waiting for a leader to notice a short log is too late, as the old copy may
already have voted.

## Holes in the first sketch

Each was found by thinking the sketch through, and has a test in
`witness_test.go` or `internal/disk`.

| Hole | Closed by |
| --- | --- |
| The old copy saves a new table while it waits. Over enough restarts its number passes the mark. | The number stands still until the disk is trusted. |
| It gossips its number to a peer that was rebuilt and knows nothing. That peer now "has a record", and clears it. | An untrusted disk gossips no number. |
| A torn last write makes an honest disk look old. | A number leaves the node only after its sync has returned. |
| A damaged manifest loses old writes and keeps the newest number. | The tally; see [25](25-when-the-disk-fails.md). |
| The old copy has an old roster, and asks too few. | Each answer carries a table version, which the asker must reach first. |
| All three restart, one on an old copy. It learns that from the first peer and wipes itself, and the second can never collect two records. | A stale disk stays on as a witness until a majority is trusted. |
| One disk is wiped, and another node restarts before the replacement is admitted. | A replacement counts for its seat once it has heard from the asker. |
| Two idle nodes save each other's marks for ever, each save raising a number. | Saving marks takes no number. |

## The window that is left

[Later work](../bugs/replication/bug-snapshot-during-a-cut.md) closed most of this.

An old copy passes if every peer that heard its lost syncs is out of reach or has
forgotten them, while half of the roster still answers. That takes a second fault:

- **The witness forgets.** A mark is saved with the peer's next sync, within about
  100 ms if it came with Raft traffic and 5 s if by gossip. The copy would have to
  date from that last moment before the witness crashed.
- **The witnesses are away.** On more than three nodes, the copy is so recent that
  gossip told no reachable node of a later number, and the replica peers that did
  hear are down or cut off. Each node gossips several times a second.
- **Several disks go back together.** A starting peer's record counts, or a
  cluster could never restart. If every disk that knew better is restored too,
  nothing is left to say so. Restoring all of them is a restore from backup.
- **The copy is from a cluster of one,** which asks nobody, even if the cluster has
  grown since.
- **Two histories.** A copy is restored and passes, and later the original comes
  back, with syncs that no peer ever heard of. Numbers cannot tell the branches apart.
- **An operator vouches** for a copy. The command warns, and is refused when there
  is evidence against the disk.

## The price

[Later work](93-restarting-on-three-nodes.md) left this only for an unplanned reboot.

On three nodes a restart needs both others. If one is down, the restarted node
waits, although the two would be a majority; `/readyz`, `/v1/cluster` and the log
say whom it is waiting for. That is deliberate: the one that is down may be the
only witness. `keelhaul vouch` ends the wait when it is gone for good.
