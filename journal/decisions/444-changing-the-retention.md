# 444. Changing the retention, and counting the disk

## The problem

The retention was fixed at `init`, and a restore kept it. Seven days end before a customer disputes an invoice.
It was fixed because history is partitioned by era, a seventh of the retention, and a shard's era was its age divided by that length.

## The choice

A shard notes each change as a spell: from this age, in this era, eras have this length. No row moves. The host stamps the spell on
its next entry, so there is no new fence and no pause. The options below were argued; only the chosen one was built.

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Where does the first new era begin? | At once. The ring has room for nine, so that could push out one that is younger than either retention. | The present era goes on for a new length. |
| When do earlier eras go after a cut? | By their true ages, at once. A typing mistake would destroy months, and a gateway with an old table would vouch for ids that are gone. | One with each new era. |
| Which retention does a gateway vouch for? | The present one. After a rise, ids from before are still gone, so an old doubt could be applied twice. | The least ever, which backups carry too. |
| Which era has a type's bodies of a given age? | Counting back with the new length. After a rise that erases them early. | The list of spells. |
| What if a new host has an old table? | Dates on spells. A forced recovery could leave the table behind the shards for good. | It changes back, which only makes an era longer. |

So a message with `ForgetID` that is in doubt for longer than the least retention is refused as outlived, even long after a rise.

`TestChangesOfRetentionLetNoTurnGoEarly` gives 300 shards random retentions at random times, and the simulator changes it under faults.

## Usage

`keelhaul usage` reads rows, since the store's own sizes know no types. It reads one slice in 1,024 first, and then as many as fit in four million rows.
It counts keys and values, so it cannot be compared byte for byte with a folder. Indexes, the feed and mail on its way are one sum, since their keys begin with no actor.
