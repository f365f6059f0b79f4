# Two nodes with slow links passed a shard back and forth

`limping_nodes_trade_a_shard`.

**Who found it.** A test: the simulator, on seed 2943 of 79a1140c.

**How it showed.** The links of two nodes of five were delayed. A shard changed between the two three times, and its actors waited 19.6 s.

**The cause.** A leader that limps draws its heir by lot, since all its followers look late to it. It had been told that its predecessor limped, but kept that only as the same lateness.

**The fix.** A replica remembers for 30 s who has said that it limps. `stepAside` turns to those only if nobody else answers, or the others have just been offered the shard in vain.

**Test.** `TestShardIsNotHandedBackToALeaderThatLimped`, over 32 lots.

**Cost.** None in formats. A node that has recovered is passed over for those 30 s, by a leader that limps.
