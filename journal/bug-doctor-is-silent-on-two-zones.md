# Doctor is silent on two zones

`doctor_is_silent_on_two_zones`. Open; no fix has been tried. [Its script](../test/bugs/real/doctor_is_silent_on_two_zones/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. On two zones, `doctor` says "Nothing is wrong", although the loss of either stops the cluster. On two machines, `status --check` passes. That such a loss stops it is known; the warning for it is missing.

Needs: plain use: four nodes, two in each of two zones (or, with `--machines`, on each of two machines).

Promise: "The others carry on without a machine or zone that has fewer than half of the nodes, but not without one that has half or more. `doctor` names such a one, and for a machine `status --check` fails" (docs/cluster.md).

Trigger: found the cluster, ask, and kill both nodes of a.

Seen, in 2 of 2 runs for zones and 1 of 1 for machines: exit 0, and then no send is served. For machines, `doctor` has a note in its code; for zones it has nothing.

Control (the places a, a, b and c; 1 run of each): the doctor names zone a, and the check fails for machine a.

Cause (by reading): internal/cluster/placement/exposure.go, `indispensable`, returns nothing for fewer than three places. So the less safe layout gets the better verdict.

Fix to try: name such a place whenever there are two or more, as the status does for two nodes.
