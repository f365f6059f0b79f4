# A node that is cut from the directory's leader is not admitted

`empty_disk_behind_a_cut_is_never_admitted`. It is open.

**Who found it.** One of our testers, who attacked [the fix for restarts behind a cut link](bug-restart-behind-one-cut-link-waits.md).

**How it showed.** Of three nodes, one was cut from the directory's leader, and the cluster worked round that. It then came back with an empty disk, and still waited to be admitted after 60 s, so every shard lacked a replica. It was ready 0.6 s after the heal. Its `/readyz` names the address that it cannot dial.

**The cause.** A request for admission goes only directly. The leader takes the newcomer's identity from the connection, and calls it back.

**Why it is open.** That call [keeps out nodes that would cost the cluster its majority](bug-unreachable-newcomers-stop-the-cluster.md). To let a third node answer for a newcomer changes both that safeguard and the protocol, and we have not tried it.

**Test.** [A script](../test/bugs/real/empty_disk_behind_a_cut_is_never_admitted/run.py), which is expected to fail.
