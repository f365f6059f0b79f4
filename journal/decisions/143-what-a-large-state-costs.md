# What a large state costs

## The problem

Every figure that we had published was for a state of 100 bytes. A turn decodes all of its state, encodes all of it, and replicates and writes all of it, and we could not say what that costs.
So Parcelwise's shipments can now carry a manifest, and the benchmark has [harsher forms](../../bench/README.md#harsher-forms). The manifest is a list of records: one long string would have cost almost nothing to decode.

[A turn](../../docs/actors.md#collections) came to about 45 µs of CPU for each kB. We had expected JSON to be most of it. In a profile of three nodes at 64 kB, it was a quarter.
Most of the rest moves the bytes: system calls were 21%, and plain copies 12%. Two things were needlessly proportional to the state.

## A nil slice

Any `null` in a state sent all of it round the decoder's fast path ([95](95-changing-a-type.md)), and Go writes every nil slice, map and pointer as one. Such a state now takes the fast path and then only the check
of its nulls. Decoding and encoding 100 records and a nil took 348 to 401 µs, and now takes 247 to 287; without the nil, 180 to 253 (three runs each, in turn, on a busy machine).

## Replicating all of it

A turn that changes one counter sends the whole state to two followers, and into three logs. We built two ways to send only the change. Both rest on compare-and-set: a replica takes a turn only after the one whose state the host began from.

- `bbf8a53` leaves out the unchanged start and end. It fails a state that changes at both ends, such as a counter and a growing list.
- `199dc0a` compares the two states side by side and searches only where they part, for states from 4 KiB. That takes 6 µs for 70 kB that are alike, and 100 µs to give up on unlike ones.

Medians of three runs of `bench/compare.sh state:BYTES`, in turn, on a busy machine ([raw](../../bench/results/state-size.jsonl)). CPU differed by a quarter even at 100 bytes, where the code is the same.

| For a turn: whole (`add5d85`), and as a delta (`199dc0a`) | 16 kB | 64 kB | 1 MB |
| --- | --- | --- | --- |
| Sent, kB | 34 and 1.2 | 131 and 1.5 | 2,175 and 52 |
| Written by all replicas, kB | 163 and 78 | 749 and 352 | 10,600 and 6,500 |
| CPU, ms | 0.76 and 0.63 | 2.9 and 1.8 | 43 and 31 |
| One actor's turns a second | 3,800 and 4,000 | 1,190 and 1,390 | 22 and 23 |

The delta takes the state off the network, and halves what is written. Each replica still reads and writes the whole row, and one actor's rate hardly moves, since JSON bounds it.
We kept the second. A turn still counts as its whole state towards the size of an entry, since that is what a replica holds while it applies one.

## Not built

Keeping the decoded state between turns would save the decoding, 9% of that profile. But whatever JSON does not carry, such as two pointers to one value, would then survive a turn and not a failover.
