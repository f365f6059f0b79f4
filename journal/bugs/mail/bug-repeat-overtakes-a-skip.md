# A true repeat that came just after a skip was dropped

`repeat_overtakes_a_skip`.

**Who found it.** A review.

**How it showed.** A piece with a listed root was skipped, and the equal repeat came 50 ms later. Both were gone.

**The cause.** For that doubt the sender learnt of a skip only at its next delivery.

**The fix.** From cluster version 12, every skip of mail that its sender doubts asks the sender first. The lock that keeps strikes out meanwhile is now a semaphore, since a wait for a mutex stopped the tests' virtual time.

**Test.** `TestSkipHoldsBeforeItsSenderHearsOfItAndAfterItForgets`.

**Cost.** Such a skip needs the sender's shard.
