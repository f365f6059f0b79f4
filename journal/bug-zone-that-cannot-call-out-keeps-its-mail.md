# Nodes that can call only each other keep their shards, and their mail

`zone_that_cannot_call_out_keeps_its_mail`. It is open.

**Who found it.** One of our testers, who attacked [the fix for one such node](bug-node-that-cannot-call-out-keeps-its-mail.md). The previous release has it too.

**How it showed.** A firewall dropped the connections that a zone of two nodes opened, and let in those of others. A fee that one of them acknowledged was not charged 60 s later, and was 1.2 s after the heal. `doctor` did say that mail kept failing to leave that node.

**The cause.** A node takes itself for isolated only if all its trials fail, and these two pass each other's. They keep their quorums on connections that others have dialled. Their only go-between is each other.

**Why it is open.** To count a node as isolated when it lacks most of its peers would also fit both sides of [a cut between two zones](bug-go-between-is-found-by-chance.md), whose mail gets round, and would move their shards to the third.
A fix needs the fact itself: that the router has found no way at all to a living host. We have not tried that.

**Test.** [A script](../test/bugs/real/zone_that_cannot_call_out_keeps_its_mail/run.py), which is expected to fail.
