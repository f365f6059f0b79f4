# Killed workers stayed as zombies

**Found by** an independent tester: `killed_workers_stay_as_zombies`.

**How it showed.** Three nodes were each process 1 of a container, with actors in Python. Ten seconds after 40 turns had run out of time, they had 30 to 33 zombies. With a shell as process 1 there were none.

**Cause.** By reading, and it fits that control. A worker was a fork of a template, with a process between them that was to wait for it. The node killed both at once. The orphan went to process 1, and a node waits only for the children that it has started.

**Fix.** [No worker is a fork](../../decisions/612-no-worker-is-a-fork.md), which was chosen for other bugs. The node starts each worker's command, and waits for it.

**Test.** It has none of its own. The tester's script, which runs each node as process 1, now passes. `TestWorkersShareNothingThatTheirProgramHasLoaded` fails if workers are forks again.

**Cost.** See that decision. A node still reaps no orphans, so, by reading, a kill can still leave what a worker has started, or the parts of a `--worker` command that is a pipeline.
