# A stop during a rebalance was unclean in silence

`stop_in_a_rebalance_is_unclean_in_silence`.

**Who found it.** An independent tester.

**How it showed.** Two connectors were stopped just after the second had started. Neither warned, and `resume` then called the stop unclean.

**The cause.** Each answered only for the partitions that it owned, and some were between owners.

**The fix.** The last member to leave the group reads the ledger, as `resume` will, and warns of any partition.

**Test.** `TestLastConnectorToStopWarnsOfAPartitionWithoutAnOwner`.

**Cost.** A stop takes a few more requests, and up to 5 s.
