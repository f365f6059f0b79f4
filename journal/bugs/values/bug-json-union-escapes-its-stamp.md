# A union in JSON escaped its stamp

**Who found it.** One of our testers.

**How it showed.** A state had a list of entries, each with JSON methods around an interface. A release made a rate in one kind of entry a pointer, and an old host turned an acknowledged 0 into nil.
Another renumbered an omitted enum there, and read "sea" as "air". A third declared a field `actor.Dropped`, and its actors got 503 all the same.

**The cause.** A stamp's shape is made from static types, and so ends at an interface.

**The fix.** From cluster version 10 the stamp lists each struct in such an interface that has a pointer to zero or an omitted enum, with its name in Go and its shape (`stamp_kinds.go`).
A reader holds its own struct of that name to those two rules. Pairing them by their place in the value would survive a rename, but would stop an unchanged program whose unmarshaler sorts or prunes by the clock.

**Test.** `TestBugJSONUnionEscapesItsStamp`.

**Cost.** A value with such an interface is decoded and walked once more at each save. If it has a listed kind, it stores that one's shape, and is walked once more at each load. Other values pay nothing.

## The second fix

A release that took the pointer off a kind's field still read an omitted nil as zero, and `actor.Dropped` still got 503.

The list now has the fields with an omitted nil too, and a reader with no pointer there waits. A rollback from `*int` to `int` must go on working,
so a save leaves a field out if the value that it replaces had each of its nils in the same place, and did not list them.

**Test.** `TestBugUnionReadsNilAsZero`.

## What version 10's stamps cost

In microseconds, with the calls that a turn makes and no node. Each is the least of five runs, on a machine so busy that runs differed by half. The first four are copies of Parcelwise's types.

| State | Save at 9 | at 10 | Load at 9 | at 10 | Bytes at 9 | at 10 |
| --- | --- | --- | --- | --- | --- | --- |
| A shipment | 1.5 | 2.4 | 1.3 | 1.5 | 246 | 246 |
| with 100 lines | 38 | 38 | 66 | 61 | 7,859 | 7,859 |
| An account | 0.9 | 1.1 | 0.6 | 0.9 | 118 | 118 |
| A booking | 0.9 | 1.5 | 1.1 | 1.1 | 156 | 156 |
| A union of 100 entries | 9,300 | 9,300 | 680 | 1,000 | 6,443 | 6,443 |
| each with a listed nil | 5,700 | 6,500 | 540 | 1,100 | 5,443 | 5,496 |
| each with a former zero, or a nil from before version 10 | 6,500 | 8,400 | 730 | 1,200 | 5,443 | 5,443 |

The last is read twice more at each save, for as long as it has no other nil in that field.

## What is left

`union_is_only_partly_stamped`. **Open.** `TestBugUnionIsOnlyPartlyStamped` is expected to fail.

- A kind that is renamed in Go in the same release is not checked, nor is a value from before version 10. A nil from then stays unlisted while it keeps its place.
- So does the nil of a field that was added after its entry was stored. The old stamp does not tell that from a former zero. `TestBugUnionTakesAnAddedNilForZero` is expected to fail.
- `actor.Dropped` does not work in a kind, and [an attempt lost data](bug-dropped-in-one-kind-erases-anothers-field.md). The actor waits, and loses nothing. `TestBugFieldOfAKindCannotBeDropped` and `TestBugFieldOfOneKindCannotBeDropped` are expected to fail.

**The way out.** Give the union one pointer for each kind, in place of the interface.
