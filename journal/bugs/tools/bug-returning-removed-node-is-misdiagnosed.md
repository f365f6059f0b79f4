# The doctor did not know a removed node that had come back

`returning_removed_node_is_misdiagnosed`. Fixed.

**Who found it.** An independent tester.

**How it showed.** At a member it said "4 of 3 nodes" and "Nothing is wrong". At the node it blamed the network.

**Cause.** No finding looked at running nodes that are off the roster.

**Fix.** The status lists them, and both sides give the finding `removed`. The steps for Kubernetes delete the volume claim.

**Test.** `TestDoctorNamesARemovedNodeThatIsBack`.

**Cost.** `doctor` warns between a node's removal and its stop.
