# A broker's crash that the connector missed lost a page's turns, or doubled them

`unnoticed_broker_crash_spoils_a_topic`.

**Who found it.** An independent tester.

**How it showed.** A broker died as it wrote a page's commit markers, and the connector kept its session. Up to 189 of 200 turns stayed hidden, and a kill within the next page aborted them.

**The cause.** Only a new claim of the part looked for a hanging transaction. A run that went on began its next page over it.

**The fix.** After each commit the sink asks the partitions that it wrote to until all have their markers. After 3 s it ends the run, and the next claim mends the transaction.

**Test.** `TestTopicHidesNoTurnThoughTheConnectorMissesItsBrokersDeath`, and the tester's script on real processes.

**Cost.** At least one more round trip to the brokers for each page.
