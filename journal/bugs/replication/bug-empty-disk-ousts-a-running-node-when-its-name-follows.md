# An empty disk ousted a running node when its name followed

`empty_disk_ousts_a_running_node_when_its_name_follows`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** As in [the other order](bug-empty-disk-ousts-a-running-node-by-host-name.md), but the new machine started before the name was pointed at it. It took the seat in 6 rounds of 11.

**The cause.** The first fix compared the addresses that the two gave in gossip. The newcomer had looked the name up too early, and so gave the old node's.

**The fix.** Behind a host name, a disk is not replaced while gossip has it alive, whatever the addresses.

**Test.** `TestBugEmptyDiskOustsARunningNodeWhenItsNameFollows`.

**Cost.** A new disk behind a host name waits a few seconds for gossip, at the same address too.
