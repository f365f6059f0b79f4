# A node that is cut from the directory's leader is not admitted

`empty_disk_behind_a_cut_is_never_admitted`.

**Who found it.** One of our testers, who attacked [the fix for restarts behind a cut link](../cluster/bug-restart-behind-one-cut-link-waits.md).

**How it showed.** Of three nodes, one was cut from the directory's leader, and the cluster worked round that. It then came back with an empty disk, and still waited to be admitted after 60 s, so every shard lacked a replica. It was ready 0.6 s after the heal. Its `/readyz` names the address that it cannot dial.

**The cause.** A request for admission goes only directly. The leader takes the newcomer's identity from the connection, and calls it back.

**The fix.** The request and the call back both take [a path round the link](../cluster/bug-reboot-behind-a-cut-link-waits.md). The handshake runs from end to end, so the leader still knows who asks.

The call back [keeps out nodes that would cost the cluster its majority](../cluster/bug-unreachable-newcomers-stop-the-cluster.md), and two rules preserve that. A node without a seat is never asked to do the dialling, so somebody must be able to dial it.
And one that adds a seat must be within reach of the leader or of two others: an address that works from one other node alone is likelier wrong.

**Test.** `TestBugEmptyDiskBehindACutIsNeverAdmitted` and `TestNewcomerThatOneNodeAloneReachesIsNotAdmitted`, and the tester's script on real processes.

**Cost.** Such an admission takes a few seconds longer than others. An address that works only from the machine of two members now passes, as one that works only from the leader's did before.
