# One broker's power cut had a sink write turns twice

`one_brokers_power_cut_repeats_turns`.

**Who found it.** An independent tester.

**How it showed.** A topic of three replicas had the positions 1-6 and 2-8.

**The cause.** The cursors' topic had the brokers' default of one replica, and lost what was not synced.

**The fix.** `topics.Provide` gives the connector's topics as many replicas as the topic that they are about, and a new one its `min.insync.replicas`. It adds replicas to one that has fewer, and stops if it may not.

**Test.** `TestOwnTopicsHaveAsManyReplicasAsThoseThatTheyAreAbout`, and the tester's script on real processes.

**Cost.** Where the connector may not reassign partitions, an operator must do so once.
