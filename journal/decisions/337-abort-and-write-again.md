# A hanging page is aborted and written again

**The problem.** A broker that ends a transaction while a partition has no leader writes no marker there. The sink mended a committed page by committing its next transaction in that partition.
That had one try: a stop or any failure aborted the page, and its turns were lost. `TestPageOutlastsAMendingThatFails` shows it on real brokers.

**The fix.** An abort can be repeated, and aborted records stay in the log. So the sink lists where the page hangs and how many records it has there, aborts it, and copies those records in a transaction that marks the places as done.
It stops only if the count no longer agrees, because the topic has dropped some.

**Where the list is kept.** These were weighed by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| In the group's offset metadata, beside the decision | 4 KiB hold about 250 partitions. A wider topic would be stuck where it used to be mended. |
| The mark as a transactional offset commit | Its marker can be lost in the same way, in a topic that the sink cannot mend. |
| No mark, and the coordinator's "committed" as proof | A fence wipes that out, and so does the expiry of the id. |
| One record in the cursors' topic for the whole list | After a partial abort, a second listing would replace it with less. |
| One record for each place, and a tombstone as the mark | Nothing fences the listing. A paused connector could list a place again, and it would be copied twice. |
| **One record for each place, and a mark with a key of its own** | Chosen. A mark of about 100 bytes stays for each place that ever hung. |

A copy can hang too, with its marks. So the latest entry for the cursors' topic is copied first, and the list is read again.
An entry looks like the cursor of an unknown part, so that an earlier release stops at it. A note of `5002eb52` that was cut short is still understood.

**A page with no decision** stops the sink, which asks for a refill. At first one whose cursor hung was aborted and taken from the feed again, as `5002eb52` does. That was a guess, and wrote a committed page twice (`undecided_page_is_written_twice`).
It takes a fence between the commit and the note, or an id that has expired. The cursor is still aborted, since a refill must read past it, so the stop is first noted in the group's metadata, in the field at which `5002eb52` stops too.
The price is that an aborted page stops the sink as well, if the cursor's partition lost its leader just at the fence. To spare it, each record would have to name its page, so that another partition could tell. That was not tried.
`TestPageWhoseCursorHangsIsWrittenOnce` replaces the expected failure. It still counts the turn, and now also wants the stop.

## Refills

- It claimed its parts one after another, and aborted only for the last. It now claims all at once, since one part's hanging cursor blocks the others' reads. It aborts for all, and for those of an earlier number of parts.
  It knows those by their cursors, so it cannot get past one that hangs in the cursors' topic itself: refill with the old number first.
- It left what `79a1140c` had written of a removed type. It now refuses, before it deletes anything, a table of a sink's form that has rows and no line in `_types`, and records of a sink's form whose type no sink is known to have. Other producers' records are left alone.
- It looked for an erasure in the history, which ends at the retention. The history's pages now have `last_erasure`, from the row that version 12 keeps for good. That costs one more point read for each page.
  The walk is deleted, so an erasure from before version 12 is no longer found, nor any until the cluster is at version 13. Such a row keeps the position 0, and is reported.

## Two things that other servers mind

- Confluent Cloud is reported to refuse segments under 50 MiB, so the connector's own topics now have that size, where they had 4. A start may read that much more. It was not tried against that service.
- One refused row made PostgreSQL open a subtransaction for each row of its page. Now a run of rows shares one, and a run that fails is written again up to the row at fault, so the order of the rows is unchanged.
  A page with over 64 refused rows that lie apart still overflows the server's cache, and so may `drop.sql`.
