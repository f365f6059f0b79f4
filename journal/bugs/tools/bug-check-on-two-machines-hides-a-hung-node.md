# A risk of the layout hid a hung node from the check

`check_on_two_machines_hides_a_hung_node`. Fixed.

**Who found it.** An independent tester.

**How it showed.** On two machines, with a node paused, `status --check` said only that the cluster would stop without machine a. The runbook then allows the next restart, after which no send was served. And a script that waited for the check to pass there waited for ever.

**Cause.** Silent nodes were looked at only if the verdict was otherwise "healthy". On two machines it no longer ever was.

**Fix.** Faults come first, then silent nodes, and only then the layout. Nodes name an indispensable machine only among three or more, since the released command fails on that name too. `doctor` names the larger of two.

**Test.** `TestARiskOfTheLayoutHidesNoSilentNode`, `TestOnlyAMachineWithHalfOfTheNodesIsIndispensable`, `TestTheLargerOfTwoMachinesIsNamed`.

**Cost.** On two machines the check says that a node may be stopped, and nothing of a machine.
