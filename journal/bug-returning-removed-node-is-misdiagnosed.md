# Returning removed node is misdiagnosed

`returning_removed_node_is_misdiagnosed`. Open; no fix has been tried. [Its script](../test/bugs/real/returning_removed_node_is_misdiagnosed/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: after a scale-in and a scale-out the new pod is not ready, and `doctor` misleads. At a member it says "heard from 4 of 3 nodes" and "Nothing is wrong". At the node it says to mend the network.

Needs: a StatefulSet's default, which keeps the volume of a pod that was scaled away. deploy/README.md does not say to delete it.

Promise: docs/cli.md: `doctor` "says what is wrong and what to do".

Trigger: a fourth node is drained, removed and stopped, and then started on its old folder.

Seen: 2 runs of 2, one by hand: neither `doctor` names the removal. The node's `/readyz` does. Its log did in the scripted run; by hand it spoke only of an old copy of a disk, for 40 s. Control (an empty folder): it joins.

Cause (guessed): `doctor` has no finding for a running node that is off the roster.

Kind: the ordinary life cycle of the platform ends in a state that the tools do not name.

Right result: both say that the node was removed, and to empty its folder; the Kubernetes steps delete the claim.

Fix to try: add that finding and that step.
