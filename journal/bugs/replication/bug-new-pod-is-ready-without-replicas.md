# A new node passed as caught up before it had been given any replica

`new_pod_is_ready_without_replicas`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A node was removed, and joined again empty. It passed `/readyz?caught_up=true` at once, so a rolling update stopped the next one, and with it the cluster.

**The cause.** `Table.Owed` needed a target that named the node. The planner aims at a node only after that has said that it is willing, and the node judged itself in the same moment.

**The fix.** A member is also owed a replica of any group that is short of one and has not been aimed at enough nodes.

**Test.** `TestANewcomerIsOwedReplicasBeforeThePlannerAimsAtIt`.

**Cost.** A node that starts while a group is short, and has no place for its replica yet, fails that probe until it has.
