# A schema once in a slice

## The problem

A stored value carries its writer's schema, so that no reader guesses. For a shipment that is most of the value, in every turn's entry, on three disks. But a value without its schema is lost,
and a forced recovery may keep any subset of the shards.

## Options

| Where the schema is | Why not |
| --- | --- |
| In each value | 194 bytes for a shipment's head, against 80. |
| In the directory | A recovery can lose the directory and keep the values. |
| In the shard's `Meta` | Every entry encodes that again, and a restore deals the slices out to other shards. |
| One row for each shard | A split would have to copy it, and so would whatever salvages a part of a shard. |
| **One row for each slice** | Chosen. Everything that moves rows already moves whole slices. |

The row is under 128 bits of a SHA-256. A small number for each slice would save 14 more bytes, but two histories could give it two meanings, and a cache could not be shared between slices.

The host does not look whether the row exists. Each session writes it again with its first use in a slice, and remembers that only once the entry is committed. To remember it at the append would do
while entries arrive in order, but the journal trusts no host that far: `TestSchemaOfADroppedOrLostTurnIsNotCountedOn` loses the first entry. An entry has each schema once, with a list of slices.

Values are parted in one place, as a draft is measured, by decoding the rows that it writes. We first meant to part them where each row is made. But the work on calls and on mail was adding such places at the time.
A reader that forgets to join is harmless by comparison, since no decoder takes a parted value.

History keeps only a message's JSON. Nothing decodes it, and it would otherwise hold a schema for each piece of mail.

A delta is made between parted states, which costs a large state two more copies a turn.

## Checked

`test/rows` looks through a disk for a parted value whose slice lacks its schema, with none of the journal's code. It runs after lost entries, splits, moves, a restore and a forced recovery.
With schemas left out of a replica's spans, the story of moves fails, and so does `TestDiskOfAnUnforcedRecoveryIsSalvaged`. No test fails for a remnant alone, whose rows stay where they are.

## Measured

50,000 events of the standard mix to 18,600 shipments. Bytes are keys and values as a backup has them, before compression.

| | 3d76f26 | Schema in each value | Parted |
| --- | --- | --- | --- |
| A head | 274 | 194 | 80 |
| Rows of schemas | | | 17,386, of 113 bytes |
| All rows, for an event | 443 | 388 | 385 |
| The same without the rows of schemas | | | 346 |
| A compressed backup, for an event | 145 | 129 | 131 |

The second column also has the deletion of the rows that mail left, which is about 23 of its 55 bytes.

**With one actor to a slice, parting saves no space.** The rows of schemas stop at 16,384 for each schema, which is 2 MB, so the saving comes with the population: 114 bytes an actor, or 4.6 GB of 40 million before compression.
Compression would have found much of that. What parting always saves is those 114 bytes in each turn's entry, write buffer and log.

`keelhaul bench local`, three rounds of the three builds in turn, on four cores of a busy machine. The third round's saturation met other work on those cores.

| µs an event, on all three nodes | 3d76f26 | Schema in each value | Parted |
| --- | --- | --- | --- |
| At 20,000 a second | 165, 160, 156 | 157, 164, 143 | 160, 158, 149 |
| Saturated | 124, 125, 154 | 127, 142, 137 | 111, 106, 158 |

At a fixed rate no difference shows. Saturated, parting was a tenth or more cheaper in the two quiet rounds, and not in the third. The last two columns have all else that version 11 changes.

## Large values stay whole

Parting a value copies it, and so does joining. A turn of an 8 MiB state thus held up to two copies that nothing had reserved, and `TestLargestTurns` once saw
262 MiB on a node of 256. Values over 16 KiB now keep their schema. Their slice still gets its row, since a census finds values by that.
