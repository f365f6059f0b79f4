# A recovery drops turns that only a damaged disk's log has

`damaged_log_is_not_replayed`. **Open.** It is what [`salvage_drops_surviving_turns`](bug-salvage-drops-surviving-turns.md) left, and breaks P9. It keeps P40, since the plan names the slices and counts the entries.

**How it shows.** Of three replicas one is lost, one is behind, and one is up to date on a disk with a bad block in a table. The slices in that block restart from the replica that is behind.
In `TestBugDamagedLogIsNotReplayed` three committed writes of 269 go that way, although the damaged disk's log has them all.

**Tried.** A prototype inside that test opened the condemned store, wrote the 269 entries that the other replica lacked straight into that one's log, and restarted its node.
The plan then took the whole shard from it, with no part cut off, and nothing was lost. So a fix is possible, as long as the damaged disk's log still reaches back to the end of the other's.

**Why it was not landed.** The prototype had both disks in one process, one term, and no condemned log that was of another history. A real one needs:

- A new call that streams a log out of a condemned store, and so a new cluster version.
- A way to add entries to a replica from something that is not its leader. Before the operator has confirmed, the old group may still come back, and the replica would then vote and count with entries from a disk that was condemned.
  Afterwards the keeper is fixed in the table, so the plan would have to promise turns that a second bad block can still take away.
- Cutting back the receiver's log where terms differ, which destroys what may be the only sound copy.

A mistake in any of these harms every actor of the shard, where the bug costs the last turns of a few slices, and says so beforehand.

**Meanwhile.** If the plan forgoes entries, keep `set-aside/`, which no node deletes after a recovery. Send again, with the same ids, what was sent since the other replica fell behind.
