# A drain onto a disk that lags did not end

`drain_onto_a_lagging_disk`.

**Who found it.** A test: the simulator's seed 9000011, at 7d8cb051.

**How it showed.** Of four nodes one was drained, and the only node that could take its replicas had syncs of 1.2 s. One learner there was not promoted in 45 s. The same faults, alone, failed 2 seeds of 8.

**The cause.** A fetch that nothing waits for gave way to lagging flushes without a limit. The replicas that had been promoted first kept the flushes lagging, so the last learner fetched nothing. Single waits took 10 to 53 s. Its leader then dropped the log and sent another snapshot, after which it starved again. Voters that had fallen behind there starved too.
44ae621b has the same wait, though it passed those 8 seeds. The runs have segments of 16 KiB, which make flushes lag sooner than a real node's.

**Wrong guesses.** That the controller moved replicas back onto the draining node: the test had given up and resumed it. That the disk was too slow for the load: the learner's position did not move at all.

**The fix.** A fetch gives way for 2 s at most.

**Test.** `TestCatchUpOutwaitsFlushesThatKeepLagging`. With the fix the 8 seeds pass, and so does 9000011 on 7d8cb051.

**Cost.** A node whose flushes lag for over 2 s without a break takes a fetch for each of its places in that time, so its writes may wait for the store sooner. That was not measured on real machines.
