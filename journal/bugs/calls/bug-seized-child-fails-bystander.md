# A sound call failed beside one that was overflowing its stack

`seized_child_fails_bystander`

**How it showed.** `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild/overflow/5` said "the innocent message got 500": in 6 of 15 runs with five copies on one core, and in 1 of 28 with five on four busy cores.

**Cause.** Suspects share a sandbox. While Go moves or scans a deep stack, the other calls in that process stand still, and on starved processors that takes seconds.
They overran, and only a crash had calls repeated apart. We infer the standstill from the logs: most of those that we read came within seconds of the culprit's failure on the same node.

**Fix.** After an overrun the child is already asked whether it lives. It now also says whether its stacks take over 8 MiB. If they do, or it does not answer, the calls that overran
in it are repeated in ever smaller groups, as after a crash. Only one that is alone in such a child has overrun. Parent and child are the same executable, so no version changes.

**Tests.** `TestBugSeizedChildFailsBystander` and `TestADeepStackIsNoticed`. The real test is unchanged, and passed 15 of 15 runs with five copies on one core.

**Tried and failed.** To let a call go on for as long as the child took over that question. It still failed 5 of 10 runs.

**Cost.** A call that overruns in such a child is run again, usually once, and holds its actor 4 s longer each time. In a program whose sandbox has some thousands of goroutines, every overrun is treated so.
Calls that only wait or loop are as before, and so is a bystander of one that hoards memory.

**Attacked,** by someone else, in virtual time, with every child reporting a deep stack and every call hanging. The repeats always ended: no call of 400 ran more than six times.
But only two children repeat at a time, so the last of 5 such calls failed after 16 s, of 20 after a minute, and of 400 after 21 minutes, where each would have taken 4 s. Repeats after a crash wait for the same two places.
By reading, a turn cannot take effect twice, since the parent journals only the last run's result. A provider is called again with the same key.
