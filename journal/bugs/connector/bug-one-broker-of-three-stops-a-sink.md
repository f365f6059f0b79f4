# One dead broker of three stopped a sink

`one_broker_of_three_stops_a_sink`.

**Who found it.** An independent tester.

**How it showed.** No turn reached a topic of three replicas in 120 s.

**The cause.** The cursors' topic had one replica.

**The fix.** [It has as many as the sink's topic](bug-one-brokers-power-cut-repeats-turns.md).

**Test.** `TestOwnTopicsHaveAsManyReplicasAsThoseThatTheyAreAbout`, and the tester's script on real processes.

**Cost.** That of the other fix.
