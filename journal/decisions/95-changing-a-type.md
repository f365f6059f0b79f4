# Changing a type without losing a value

## The problem

Rename `Cents` to `Amount`, and `encoding/json` ignores the one and leaves the other 0. The next turn saved that 0. The same
happened to pending timers, mail, sequels, calls and collections, which had no way to migrate at all. And old code that met
an added field dropped it, which the upgrade guide mentioned and nothing prevented.

The upgrade test missed this because it did what the guide said. It had no release that forgot to.

## Seeing the change

We could store a hash of the type with each value, or judge the stored JSON against the type. We did not build the hash. It would
change the format of five kinds of row, and it would flag an added field or a widened number as well, which lose nothing. It would see
`string` becoming `[]byte`, which we now cannot; neither sees cents becoming dollars.

So stored JSON must *fit*. `DisallowUnknownFields` is not enough for that: it matches names in any case, reads null as 0, rounds a
large integer into a float, cuts an array short, merges the keys "7" and "07", and does not reach inside an `UnmarshalJSON`.
We walk the JSON beside the type for those. A type that encodes itself must write again all that it has read, unless it is seen
to write one value in two ways, as a set or an encrypted field does, in which case its output proves nothing.

| Reading and writing Parcelwise's shipment | Against no checks, in the same run |
| --- | --- |
| `encoding/json`, and then the walk, for every type (commit ffce60c) | 3.5 µs against 2.6, one run |
| One strict pass of `encoding/json/v2` for plain types, and the walk for the rest | 1.2 µs against 2.5, medians of five |

Both were taken on a busy machine, with the benchmark of [94](94-values-that-come-back.md). We had guessed that the walk would cost little
beside the decoding, and it added more than a third. The fast path only ever accepts, so the two decoders cannot disagree about an error, and
`FuzzFastPath` checks that they agree on what it does accept. JSON with a null in it took the long way, until [143](143-what-a-large-state-costs.md).

## Whose mistake it is

An unknown field means either that this release removed it, or that a later one added it and the upgrade is under way.
A node cannot tell which, so it answers 503, logs the failure, and names both remedies. But a release that only added fields would still write all
of ours. So an unknown field beside a missing one is a rename, and gets 500 at once. The Go client uses the same test: it must
outlive added fields, and must not show a renamed one as 0.

We thought of ignoring an unknown field whose value is zero, so that old nodes would carry on through more of an upgrade. But
the 0 may be a pointer's, and then it is a value. Only null is ignored; `omitzero` on the new field has the same effect safely.

## Saying what to do

State has a version and `Migrate`. The rest has `Convert`, which goes by fit: a value is read as the present type if that loses
nothing, and else as the first old type that loses nothing. That needs no version in any row, and also serves clients that still send
the old name. Its danger is a conversion that never runs, because the old JSON fits the new type too. That is refused at start-up.

`actor.Dropped` discards a field on purpose. Without it, removing one nested field would mean keeping a copy of every type above it.

`TestRenamedFieldLosesNothing` leaves a value in each of eight places, and takes real processes through a release that forgets
to migrate, and then one that does not.
