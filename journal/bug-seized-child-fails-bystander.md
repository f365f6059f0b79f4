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
