# A catch-up waits for the flushes

## The problem

The nodes of [551](551-the-full-size-after-the-mends-of-overload.md) logged 27 times that writes had waited for the store. In 18 the cause was the checkpoint, and each of those was on a node of the zone that had been away. They lasted 0.3 to 3.4 s.
A catch-up logs each entry and then its rows, faster than a flush frees the log. The brake then stops the node's one writer, and with it the votes and acknowledgements of the shards that had already caught up.

## The change

A fetch that no commit waits for now pauses while the memtable is crowded or the log is near its brake. The same test already held hand-backs back, though only for the memtable.
Such a pause cannot last for good: a node that lags on its live shards alone falls behind on those too, and then they pause as well.

`TestCatchUpMakesNoWriteWaitForTheStore` fetches 52 MB under virtual time, with flushes that take 100 ms a file. These are the figures of its first form, in which both cases filled the memtable:

| | Writes waited, s | The catch-up took, s |
| --- | --- | --- |
| Before | 3.5 and 7.3 | 3.8 and 7.6 |
| Now | 0 | 3.9 and 7.5 to 8.1 |

With a second for each file it took 41 s against 36. A sabotage showed that no case reached the brake, so the second case now has a short log. We have not seen the change on a real disk.

## Why the catch-up took 64 s

We had taken it for too few fetches at once. The samples do not bear that out. Sound returning nodes fetched 50 to 65 MB/s from the first second, before they hosted anything.
That is what two survivors' throttles allow, at 24 MB/s each, with the live writes on top. But no metric says whether a throttle was on, so this is an inference. The three nodes that took longest had 45 to 75% of their time stolen.

We left the throttle's rate alone. Only the survivors' p99 could justify another, and one machine has twice misled us on such numbers.
