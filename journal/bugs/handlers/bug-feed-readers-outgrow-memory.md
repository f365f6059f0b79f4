# A crowd of new readers outgrew a node's memory, and none was served

`feed_readers_outgrow_memory`.

**Who found it.** An independent tester.

**How it showed.** 900 readers of 512 shards took a node of 256 MiB to 342, and got no page in 15 s.

**The cause.** Each asked 32 shards at a time, and needed all to answer. One refusal wasted all the rest, which were asked all the same.

**The fix.** Eight readers begin at a time on a node, and each stops at its first failure. All of a node's pages share 512 goroutines for their questions, beyond one each.

At first the others waited for only 1 s. A failover then turned sound readers away, so they wait for half of their time-out.

**Test.** `TestCrowdOfReadersAsksFewQuestionsAtATime`.

**Cost.** A new reader in a crowd may wait, or get 429.
