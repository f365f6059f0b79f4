# A shard counted as whole with most of its replicas on one machine

`healthy_with_majority_on_one_machine`

**How it showed.** While one of three machines was away, repair put two replicas of each shard on one of the others. When it was back, `status --check` passed at once, with the copying back only begun.

**Cause.** The status counted replicas, and not where they were.

**Fix.** A shard, or the directory, counts as under-replicated if one machine has half of its voters or of those that it is moving to, and the living nodes allow better (`Misplaced` in
`internal/placement/exposure.go`). The planner mends just those, so the count comes back to zero. On one or two machines nothing better is possible, and nothing changes.
While a machine of three is down the count can reach zero by repair, but `status --check` fails, for the dead nodes.

**Test.** `TestBugHealthyWithMajorityOnOneMachine`. `TestOnlyAMachineWithHalfOfTheNodesIsIndispensable` shows that no layout that founding makes counts as misplaced.

**Cost.** The wait between two machines of a rolling reboot is longer, by the time that the copying takes.

**Zones** were at first not judged, which broke P30 and P48 in the same way. A group now also counts while a zone that may be lost has half of its voters, or of those that it is moving to, and the planner's safest set has no such zone.
`TestBugHealthyWithMajorityInOneZone` fails without that, and `TestNothingStaysMisplaced` shows on random layouts that the count comes back to zero. The wait between two zones is longer by the copying.

**What is left.** Zones are not judged if there are several machines and one of them is said to be in two zones. No real machine is, and the planner might then never end the count.

**Attacked.** The judging of zones was run against the planner's model on random clusters: up to four uneven zones, one of them unnamed, with 1, 3 or 5 replicas, through joins, drains, absences and changes of zone.
In 35,000 the count always came back to zero. With three zones or more, each under half of the nodes, no group counted as whole, even halfway through its moves, that the loss of one would have stopped.
In 35,000 more with nearly full nodes, 123 kept a count: the only safe place had no room, or a move was waiting for some. A zone could indeed stop those groups, so the count stands, and a rolling restart waits until room is made. `doctor` and the documents now say so.
One older fault turned up. If half of the nodes or more had no `--zone`, beside two named zones, `doctor` did not warn of them, since their zone's empty name stood for none. It is now called `(unnamed)` (`TestNodesWithoutAZoneCanBeIndispensable`).
A zone with half of the nodes still gets only that warning, and does not fail `status --check`.
The audit (seed 1) held in `two-zones`. In `six-zoned` only `deadline` failed: 28 late answers on a busy machine, which looks like the open `late_answers`.
