# Rows that quote their entry

## The problem

A replica wrote 1.5 kB or more to its device for each event, where about 0.8 would do. With nine nodes on one device, that spoiled the return of a zone,
and at the target's rate it is all that a common cloud volume gives. [121](121-logging-applied-rows.md) had chosen to log applied rows, and had said that the choice would turn where bandwidth is the limit.

We parsed the log of one replica of three, after 105,000 events at 15,000 a second, with random ids:

| Bytes of log an event | Rows in full | With quotes |
| --- | --- | --- |
| Its entry | 527 | 527 |
| Its applied rows | 605 | 110 quoted, and 9 in full |
| Frames' headers, and the zeros that fill each sync's last sector | 148 | 159 |
| Votes, marks and truncations | 3 | 4 |

The padding is half a sector for each sync, and there a sync had 15 events. It shrinks as the load grows. It stays, because a write that shared a sector with a synced frame could spoil that frame.

## The designs

- **Quotes.** The record of an entry's rows names the pieces that the entry has already: the address, the id, the turn's record, the receipt and the state. A replay rebuilds the very batch, in its place, so a crash still keeps a prefix of all writes.
- **Unlogged rows.** A start applies the entries again. That needs the five rules of 121. We built two, those of a split and of a truncation, which are all that a steady load and a kill meet.
- **Quotes, and compressed entries.** Each entry goes through S2 on its way into the log.

All are on `f9472b3d`, where `KEELHAUL_TRY` chooses and `bench/log-trials.sh` measures. Three nodes on a quiet machine of 32 cores took 100,000 events a second, with Zipf keys, random ids and 4 GiB each, without TLS or PGO.
Bytes are the device's, over 10 s after the log had come round, so they have flushes but few merges. Then all nodes were killed, and every acknowledged event was found again. Three runs each, in turn:

| | Bytes an event a replica | CPU an event, µs | p99, ms | All killed, until ready, s |
| --- | --- | --- | --- | --- |
| Rows in full | 1,710, 1,519, 1,519 | 132, 120, 111 | 34, 11, 9.3 | 1.3, 1.2, 1.1 |
| **Quotes** | 1,041, 1,030, 1,037 | 124, 116, 115 | 12, 9.5, 9.4 | 1.3, 1.0, 0.9 |
| Unlogged rows | 931, 928, 926 | 122, 118, 111 | 11, 10, 9.9 | 1.3, 1.2, 1.2 |
| Quotes, and compressed entries | 843, 836, 836 | 129, 123, 116 | 12, 10, 9.3 | 1.9, 1.3, 1.2 |

Only the bytes differ by more than the runs do. An earlier try, at saturation, was spoiled: the machine's host took most of its processors away.

## The choice

Quotes. They save a third of all bytes, which is four fifths of what unlogged rows save, and no argument in replication, recovery or salvage changes. The last 105 bytes are not worth five rules.

Compression saves 200 bytes more, and would meet the aim of 1.0 kB, which quotes miss by 4%. But it took more CPU than quotes alone in each round, by 0.3 to 7 µs, and on many machines the processors are the limit.
By itself S2 takes 0.7 µs an event on each replica, in the one goroutine that every commit passes. Zstandard gave 308 bytes for S2's 350, at seven times the cost. If devices become the limit again, this is the next step, and it needs a new folder format.

An entry could also be written shorter. It has the id twice, the schema's reference in each state, and a receipt whose digests [403](403-small-receipts-designed.md) would halve. Each of those changes what replicas and archives read, for tens of bytes, so we did none.

## How it works, and what we had wrong

**The journal says where the pieces are.** A replica reads a turn where it lies, so each piece is a slice of the entry, and its address gives its offset. A hint is used only if those bytes are in the row, and the entry's checksum is the one that was logged.
So a wrong hint costs bytes, and never a row. The record is a [delta](143-what-a-large-state-costs.md) from the entry to the rows. We did not build a search for the pieces: it would hash every entry to learn what the journal knows.

**No quote reaches back across a place where a replay may begin.** The tables may be ahead of the log's start, so an entry can be truncated and its segment recycled while its rows' record is still replayed.
Quotes therefore stay within a segment, and do not cross a checkpoint's cut. About one record in seventy was logged in full for that, with segments of 14 MiB.

**Much else had taken the log's bytes for a measure of the writes.** The first version simply wrote fewer. Flushes and merges would then have run at half their pace, and the account of room expected half of what comes.
Worse, a start on a full disk relies on each segment giving back more room than its flush takes, which held only because rows were in it twice. So the log counts what a quote saves as if it were written, and a segment ends where it would have been full.
Its length, the time of a start and the room that it takes are then as before, but for [a file that its last frame would have made longer](../bugs/cluster/bug-quoted-segments-eat-the-ballast.md), which we had missed.

**Then a new segment's zeros were more than its frames.** They are written once for each file, but that is as much as the log itself while a ring is young, as on a node that returns.
Now only the part that will be used gets them, which was 67% of a file, and the rest only has its blocks set aside. The runs above began to count later, and do not show that gain.

**Earlier programs.** Quotes begin at cluster version 14, after the folder has named format 7, so a node can go back until then and is refused afterwards.
A tester found that `disk inspect` never looked at those names. It does now. That of 0.1.0 panics at the first quote, and changes nothing.

## What it costs, and what is left

- A start reads each quoted entry a second time. A replica that applies holds a list of the pieces, and one more copy of the rest, up to 1 MiB.
- **Large states gain little or nothing,** which we did not measure. A state that travels as a delta, or is unchanged, is not in the entry, so its head is logged whole. So are the rows of an entry of over 1 MiB. There unlogged rows would still win.
- At light load a sync is one sector either way, so there should be no gain. We did not measure that, nor a zone's return, nor a deep store, whose merges come on top of these figures.
- Of the 1,035 bytes, 527 are the entry, and about 120 the quotes. The rest is the flush, merges and padding, which these runs did not tell apart.

`quote_test.go`, `TestPowerCutAtEveryStepOfALogWithQuotes` and `TestRowsQuoteTheirEntryFromVersion14On` test the rules, and `go run ./test/sabotage quotes` breaks each.
