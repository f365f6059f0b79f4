# A disk that was set aside leaves no room for its rebuild

`set_aside_disk_leaves_no_room_to_rebuild`. **Open.**

**Who found it.** One of our testers.

**How it shows.** A node whose disk was 55% full finds a bad byte and sets its store aside. Half of its replicas are never rebuilt, so those shards stay on two copies.

**The cause.** The old store is kept until every shard has all its replicas, and those need its room.

**Why it is open.** Both cannot fit, so any fix deletes the old store sooner. It could go once each of its shards has a working majority elsewhere. But a node knows that only by gossip, and the finding that
condemned the store may have been a mistake: a store that was [wrongly taken for the old copy](bug-recovery-prefers-a-copy.md) holds turns that no other has. An operator can undo a shortage of room, and not a deletion. So this was not built.
To delete only stores that are corrupt, and none that is out of date, is the fix left to try.

**Meanwhile** the log names the folder to move whenever it refuses a replica, and the runbook says how much room a rebuild without an operator takes. That is no fix.

**Test.** `test/bugs/real/set_aside_disk_leaves_no_room_to_rebuild`, an expected failure.
