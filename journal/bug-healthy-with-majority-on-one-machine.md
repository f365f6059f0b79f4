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
