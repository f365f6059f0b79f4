# Two rotations of keys passed on one check

`two_rotations_pass_one_check`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Two runs 0.2 s apart took steps 1 and 2, and the node that got the file was cut off.

**Cause.** The nodes were asked before the folder was locked.

**Fix.** The check runs under the lock, so the second run checks the first one's result.

**Test.** `TestRotationsAtOnceTakeOneStepOnOneCheck`.

**Cost.** Other changes of the folder wait while the nodes are asked.
