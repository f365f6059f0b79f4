# A shard stopped for good, and every node said that it was ready

`promoted_replica_waits_in_silence`. Seed 201170 of the simulator found it.

A shard on n1, n2 and n4 was moving to n5, and n1 had lost its disk. The leader promoted n5, whose machine rebooted before it had heard that this was committed.
The shard now had four voters and needed three, so it needed n5. After a reboot a replica takes no part until it has heard from every other voter,
and one of those was the lost disk. That wait is by design, and an operator ends it with `keelhaul vouch` against the node that says so in `/readyz`.

But n5 did not say so. It reported only replicas that vote by their own descriptor, which still called this one a learner, and an unsure replica takes no
entries that could change that. All nodes were ready, and the shard's actors got 503 for as long as the run lasted. Nothing was lost.

**Fix.** `Store.Unsure` also believes the newest descriptor in the other replicas' answers, as the recall itself always did. The node is then not ready, and names the lost disk.

**Tests.** `TestBugPromotedReplicaWaitsInSilence`, and the seed.

**Cost.** None but the report. The shard still waits for the operator. With four voters, two of the other three meet every majority that the newcomer was in, so
a recall might do without the third. We did not try that: it changes the rule that keeps old disks from losing turns.
