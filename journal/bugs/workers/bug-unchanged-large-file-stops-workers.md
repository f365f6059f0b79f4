# A large file that was copied again stopped new workers

`unchanged_large_file_stops_workers`.

**Who found it.** An independent tester.

**How it showed.** A deploy copied the same 70 MiB over a data file, and the node had no new workers until its restart.

**The cause.** A file that the pin had no room for was known only by its inode, size and time.

**The fix.** It is compared by its digest if those differ.

**Test.** `TestThePinOfDataLeavesASoundProgramWorking`.

**Cost.** Such a file is hashed once as the node starts, and in each new worker after it has been copied.
