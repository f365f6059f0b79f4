# The doctor was silent on two zones

`doctor_is_silent_on_two_zones`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Four nodes in two zones were healthy, although the loss of either zone stops them.

**Cause.** An indispensable place was looked for only among three or more.

**Fix.** It is looked for among two or more. The larger is named, or the first by name.

**Test.** `TestOnlyAMachineWithHalfOfTheNodesIsIndispensable`, which had demanded the silence.

**Cost.** `status --check` fails on two machines, as the manual says.
