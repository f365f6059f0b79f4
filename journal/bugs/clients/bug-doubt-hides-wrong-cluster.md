# A message in doubt hid a forced recovery

**Found by** an independent tester: `doubt_hides_wrong_cluster`.

**How it showed.** After a forced recovery, every send behind a message in doubt got `Blocked`, and never `wrong_cluster`, in all three clients.

**Cause.** Only a 401 counted as a rejection that the later message would have got too.

**Fix.** So does `wrong_cluster`.

**Test.** `TestCasesOfDoubt`: "one behind a message in doubt hears that its cluster has been recovered".

**Cost.** None.
