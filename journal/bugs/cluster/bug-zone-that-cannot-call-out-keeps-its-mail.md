# Nodes that can call only each other keep their shards, and their mail

`zone_that_cannot_call_out_keeps_its_mail`.

**Who found it.** One of our testers, who attacked [the fix for one such node](../calls/bug-node-that-cannot-call-out-keeps-its-mail.md). The previous release has it too.

**How it showed.** A firewall dropped the connections that a zone of two nodes opened, and let in those of others. A fee that one of them acknowledged was not charged 60 s later, and was 1.2 s after the heal. `doctor` did say that mail kept failing to leave that node.

**The cause.** A node takes itself for isolated only if all its trials fail, and these two pass each other's. They keep their quorums on connections that others have dialled. Their only go-between is each other.

**The fix.** The transport finds [a path round the link](bug-reboot-behind-a-cut-link-waits.md): the other zones are asked to do the dialling. So the mail leaves, and no shard has to move.

**Test.** `TestBugZoneThatCannotCallOutKeepsItsMail`, and the tester's script on real processes.

**Cost.** That of the paths.
