# The status was healthy while every send was refused

`status_is_healthy_while_every_send_is_refused`

**Who found it.** One of our testers.

**How it showed.** With two disks of three nearly full, every send got 429 and `status --check` passed. With one, it passed too, and stopping another node then refused every send.

**The cause.** The status never looked at the room that gossip tells of.

**The fix.** A replica on a disk that is down to its reserve counts as lacking. `/v1/cluster` marks the node `nearly_full`, and `status` says so and fails its check.

**Test.** `TestBugStatusTellsOfANearlyFullDisk`.

**Cost.** With five replicas, the check fails for one such disk although a node could still be spared.
