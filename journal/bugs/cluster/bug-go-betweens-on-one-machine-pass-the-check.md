# Two go-betweens on one machine passed the check

`go_betweens_on_one_machine_pass_the_check`.

**Who found it.** One of our testers.

**How it showed.** Six nodes ran on three machines, and two machines lost their link. `status --check` passed. When the third machine was stopped, nothing was served.

**The cause.** Any second go-between counted as a spare, even the neighbour of the first.

**The fix.** While any pair of nodes goes through a third, a shard counts as under-replicated. We first looked for a spare on another machine and in another zone, but a spare [can also go stale](bug-spare-go-between-is-never-tried-again.md), so the status now trusts none.
`caught_up` is about stopping one node just after a start, and still asks only for a second go-between.

**Test.** `TestBugGoBetweensOnOneMachinePassTheCheck`.

**Cost.** With any link cut both ways, `status --check` fails until it is mended, however many nodes could go round it.
