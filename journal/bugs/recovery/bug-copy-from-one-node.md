# A copy from when the cluster was one node forked the history

`copy_from_one_node`. The first node of three was started on a folder from before the others joined. Its roster had one member, so it asked nobody.
As the only voter of its old groups it answered reads, and acknowledged turns that no other node would ever have.

Its page said that it had gone back, and [is now obeyed](../replication/bug-most-disks-old.md). Without a page, a roster of one now listens first: for 0.7 s, which is
time for beats from any node that has it in its roster, or 2.4 s if `--join` names another. It asks whoever turns up, and their marks convict it.

The tests are `TestBugCopyFromOneNode` and `TestCopyFromOneNodeAfterAReboot`. The cost is that wait, at each reboot of a cluster of one.

If the machine has rebooted and no other node is in reach, the copy still passes. It then looks exactly like a cluster of one whose `--join` names nodes that were
never started, and that must come back from a power cut with no operator. To wait for the `--join` addresses would break that, and would not help a node that has none.
This stays open as `copy_from_one_node_alone`.

**Attacked.** The proof holds: the copy was made before any other node existed, so nothing on it can differ from a cluster of one that never grew. To save the `--join` list
and wait when it has changed would catch only some. But the harm outlasted the absence of the others, which is [now fixed](bug-copy-from-one-node-keeps-its-fork.md).

**Attacked again.** It still holds. A mark of growth outside the data folder, or a flag that growth requires, would catch a restored folder. But an image of the whole disk takes
both back, and what then boots is a cluster of one after a power cut, which must need no operator. To listen for longer only helps if the others are back by then.
