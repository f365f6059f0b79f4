# Deleting a file that was never read stopped new workers

`deleted_bystander_stops_workers`.

**Who found it.** An independent tester.

**How it showed.** After `__pycache__` or a README was deleted from a listed folder, the node had no new workers until its restart.

**The cause.** The pin gave up on any listed entry that it could not find on the disk.

**The fix.** It makes the entry from its recorded status. A deleted folder from which nothing was loaded is empty.

**Test.** `TestThePinOfDataLeavesASoundProgramWorking`.

**Cost.** None.
