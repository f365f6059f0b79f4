# An old copy that stayed on as a witness blocked a forced recovery

`stale_survivor_blocks_recovery`. A convicted disk is not set aside while a peer may need its marks. With members gone for good that was for ever.
`recover` would not plan without the node, `vouch` refused it, and to stop it gave up the only copy of a shard.

It now stays for as long as a running node is undecided, but waits only 30 s for those that are down. Once it is set aside, `recover` can salvage it.

The tests are `TestBugStaleSurvivorBlocksRecovery` and `TestStaleDiskDoesNotWaitForEverForNodesThatAreGone`.

The cost: a node that reboots later than that has one witness fewer, and may need `keelhaul vouch`.
