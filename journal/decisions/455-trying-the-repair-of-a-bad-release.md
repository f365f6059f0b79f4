# 455. Trying the repair of a bad release

A tester who wrote none of 440 to 444 ran them on real processes for half an hour, on four crowded cores. A freight program took 300 events a second on
uneven keys, with redeliveries. Its bad release refused a quarter of the events and a third of the charges. The bank kept its own books.

## What held

| Trial | Result |
| --- | --- |
| From `5002eb52` to version 12 held, back, and on to 13 | The books were right. The new commands are refused at 12. |
| Nine bad releases, each redone by two commands at once, interrupted six times, with kills | 320,000 events and 46,000 debits, exact for each shipment and account |
| Nine rollbacks and returns with two carried fields | Each field equalled what the history says of the newer build's turns. |
| A redo after a restore, an erasure and expiry | Once each; erased turns are listed. The hold and the retention came through the restore. |
| Retention from 40 s to 120 s while 8 shards split into 32, with kills; on two shards also to 20 s and to an hour | No completed search lacked a later turn early, but for one that took 110 s, and so missed turns taken meanwhile. |
| A rate of 50 | At most 52 in a second, and 92 with kills. One calm run showed 124, at a mean of 44, while the bank's own process was starved; that was not pursued. |

## What was mended

1. **The manual's recipe overcharged.** It skipped the waiting debits before the repair. The next fee made another of the uncorrected sum, which left at the
   release: 384,194 cents of an account that owed 102,060. The test looked only at the last balance, after the refund. The skip now comes last.
2. **`turns` and `redo` timed out once history had begun to expire.** A page made 4,096 seeks, and each passed the deleted rows up to the next live one.
   With 5,000 turns a search gave up after 25 s and 4.7 s of CPU. It now remembers where each era is empty, and takes 2.3 s and 0.3 s.
3. **An older command's backup dropped the holds of services, and the least retention.** It is refused from version 13 on, and such a backup has format 5.
4. **A hold's answer hid whom it had not told.** In 120 holds on five nodes, calls arrived after 9 of 48 pauses, 1 of 19 cuts and none of 53 kills. They came from
   nodes that had missed the hold, but for one that arrived within 5 ms, as an attempt under way would. The answer now names those nodes, and the manual says that they may call.
   To stop them would take a lease on the table, which was not built: two paused nodes can be a shard's majority, so asking its replicas does not help.
5. **One sabotage of ten survived.** Retries ended the call whose deadline the test watched. A new test has none due.

A wait from `RetryAfter` is lost if its node is killed before the attempt is saved, as up to three were in a round.

## The cost

`make bench` on 32 cores, in turn, with no wrong answer. The host stole much of the time in five of the six runs.

| µs of CPU an event | Without | With |
| --- | --- | --- |
| At 20,000 a second | 360.0, 318.5, 328.2 | 332.8, 317.9, 335.3 |
| At saturation | 120.2, 128.9, 142.1 | 126.3, 130.3, 122.2 |

The medians differ by +1.4% and -2.0%. Runs of one build differ by up to 18%, so this shows no cost, and does not prove the limit of 2%.
