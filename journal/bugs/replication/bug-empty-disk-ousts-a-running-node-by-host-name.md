# An empty disk ousted a running node by its host name

`empty_disk_ousts_a_running_node_by_host_name`

**Who found it.** One of our testers.

**How it showed.** A node's name was pointed at a new machine, which was started while the old one ran. The empty disk took the seat, and the sound one was set aside.

**The cause.** Equal `--advertise` texts were taken to prove that the old process had gone.

**The fix.** The leader refuses while gossip has the old disk alive. A first version compared addresses, and [left a hole](bug-empty-disk-ousts-a-running-node-when-its-name-follows.md).

**Test.** `TestBugEmptyDiskOustsARunningNodeByHostName`.

**Cost.** A new disk behind the same name at a new address waits until gossip has given up on the old one, a few seconds.
