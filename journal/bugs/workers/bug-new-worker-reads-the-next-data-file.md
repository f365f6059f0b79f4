# A new worker read the next release's data files

`new_worker_reads_the_next_data_file`.

**Who found it.** An independent tester.

**How it showed.** A deploy replaced `rates.json`, and workers were replaced before the node's restart. They saved tenfold sales under the old build's name.

**The cause.** The pin had only code, and each worker read its data from the disk.

**The fix.** The pin also has what the program reads as it loads: see [the decision](../../decisions/716-a-node-pins-its-data-files.md).

**Test.** `TestWhatAProgramReadsAsItLoadsIsOfItsRelease`, in both languages.

**Cost.** One more load of the program at a node's start.
