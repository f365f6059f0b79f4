# The fence made sound connectors restart each other

`fence_makes_connectors_restart_each_other`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Connectors joined a compacted topic's source while busy keys had records that were too early. They ended their runs in turn, and committed no offset in 100 s.

**The cause.** A member went on sending the early records of a partition that it had lost. [The fence](bug-paused-node-reorders-a-compacted-topic.md) rejected one, which ended the run and so caused another rebalance.

**The fix.** A member forgets its progress in a compacted partition that it loses, and drops the records of that assignment as they are rejected. No offset has passed them, so the next owner reads them.

**Test.** `TestEarlyRecordsOfALostCompactedPartitionEndNoRun`, and the tester's script.

**Cost.** `not_yet_for` begins anew for the records of a compacted partition that moves.
