# Join costs a slow node its lease

`join_costs_a_slow_node_its_lease`. Open; no fix has been tried. [Its script](../test/bugs/real/join_costs_a_slow_node_its_lease/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: availability, mild. A node that reaches all others loses its lease for a moment, and answers 503 `minority`.

Needs: a very slow disk (syncs of 4 s), and a change of the roster.

Promise: none clearly; excepts very slow disks. It is a cost of a fix, to be recorded (step 4).

REGRESSION (5a801e51): 79a1140c never says `minority`, in 2 runs.

Trigger: a fourth node joins, while one of three has such syncs.

Seen, in 3 of 3 runs: for 4 s once (with `init --replicas 5`), and for 0.1 s twice. It is a race, so one pass proves little. Control (no join): never.

Cause (by reading): `outdatedBy` counts no peer from the first beat with a later roster, but `Directory.adopt` seats that roster only after a sync.

If that takes longer than the lease has left, the lease lapses.

Fix to try: none is needed for safety. Or let the lease go by both rosters until the later is synced.
