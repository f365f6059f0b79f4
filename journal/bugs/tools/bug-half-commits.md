# Half of the nodes committed behind a cut

`half_commits`

**How it showed.** Four nodes on three machines were cut into two and two, between the machine with two nodes and the others. Those others went on committing, said `in_majority`, and were ready.
Promise 5 lets a node work only with a majority of the admitted nodes. The other side refused, and no history forked.

**Cause.** It was meant: a tie-break, so that [the loss of that machine](../mail/bug-one-machine-stops-cluster.md) would not stop the cluster. No release had it.

**Fix.** The tie-break is gone, and the lease wants more than half again. The status names a machine or zone with exactly half as one that cannot be spared.

**Test.** `TestBugHalfCommits`.

**Cost.** `one_machine_stops_cluster` is open again. It costs time and no answer, and the status says so beforehand. `status --check` does not pass on four nodes on three machines.
