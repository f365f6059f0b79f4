# Two go-betweens on one machine passed the check

`go_betweens_on_one_machine_pass_the_check`.

**Who found it.** One of our testers.

**How it showed.** Six nodes ran on three machines, and two machines lost their link. `status --check` passed. When the third machine was stopped, nothing was served.

**The cause.** Any second go-between counted as a spare, even the neighbour of the first.

**The fix.** A node goes on looking while the two share a machine or zone that neither end is in, and until then a shard counts as under-replicated. `caught_up` is about stopping one node, and still asks only for a second one.

**Test.** `TestBugGoBetweensOnOneMachinePassTheCheck`.

**Cost.** That search is repeated every 10 s or so. Of two zones, the check also fails if only the larger could go round a cut link in the smaller.
