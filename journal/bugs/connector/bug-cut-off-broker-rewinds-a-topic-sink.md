# A cut-off broker gave a sink an old cursor

`cut_off_broker_rewinds_a_topic_sink`.

**Who found it.** An independent tester.

**How it showed.** After a restart of the connector, every turn since the cut was in the topic twice.

**The cause.** A replaced leader answers reads from its old log, and nothing showed that a read was fresh.

**The fix.** A read of the connector's own topics first writes a tombstone there, and reads up to that. A read of a user's topic, as in a refill, fails if any broker knows a later leader than the one that answers.

**Test.** `TestReadTakesNoAnswerOfAReplacedLeader`, and the tester's script on real processes.

**Cost.** One record for each start. A start beside such a broker may take several tries.
