# Two changes to the store, reviewed

Both had landed without a second reader.

## A third window in `TestOldSnapshotsKeepNoMemory`

The test allowed the memtable two windows, and [390](390-copies-that-no-write-waits-for.md) made that three. To go back
to two would have writes wait for snapshots again, which stalled survivors for a minute. So the design stays.

**The test was weaker than it had to be.** The third window is acceptable only because it holds nothing but snapshots'
rows, and because the cache of blocks gives up as much. It checked neither: with the loan cut to the unflushed
windows, it passed. It now checks after each step that

- unflushed rows keep to the old bound, of two windows and 128 KiB;
- all three fit within the cache, and the cache has lent that much, to within one step of the loan.

The check that they fit failed at once, with the test's store of 4 MiB: a window is never under
1 MiB, so three exceed a cache of 2.7. From 5 MiB on they are 3/5 of the store's memory and the cache is 2/3. The test
now has that size, with the same windows and writes. At the peak, Pebble's blocks keep a fifteenth of the store's memory.
The tests' helper had ignored a size that was given to it. Three other tests gave one, and keep the 4 MiB that they really had.

## 28589fa1, in which copies and fetches share a disk's room

The rule is right. The commit had no test, and two faults.

| Fault | Fix |
| --- | --- |
| Each read the other's claim before it recorded its own. A copy that began while a fetch measured the disk got the same room, and in the new test both had it. | Each records first and then reads. If they meet, both may be refused, and ask again. |
| If `statfs` failed, a fetch went ahead without a limit. Before, it went by the last measurement. | It does so again. |

Both tests failed before the fixes. Each direction of the rule has a sabotage.

Left as it is: a fetch's claim fades over about a second, so its bytes count twice meanwhile. That can only refuse.

## A third fault, which the review missed

`TestNeededCopiesSpareTheirNodeAndComeOnceThereIsRoom` then failed on one schedule: the late node filled its disk, and stopped.
A trace of its writes showed an urgent copy that fitted, its flush, and then a checkpoint's flush that did not. By its size and its place that was the spilling of entries, which were fetched 4 s before.
Their claim had faded, and they were not yet in the memtable, so no account had them.

Copies and fetches now leave room for all entries that lie only in the log. That schedule passes, but so might any other change make it, and so a test of the account shows the rule.
Merges and compactions still count neither those entries nor the copies' claims. They take only a part of what is free.
