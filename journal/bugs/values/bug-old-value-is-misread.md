# An old value is misread after its type has changed

## The problem

Before cluster version 11 a value was stored as its marshalers wrote it, with a stamp that outlines the writer's Go fields. Without marshalers the stamp says everything.
With them, the frozen reader tries the methods out, and 23 test files showed it guessing wrongly: taxes read as tolls, or a fee made up from a length.
The gate on deploys could not help, since its record begins with the upgrade.

## The options

| Option | Verdict |
| --- | --- |
| More probes | The last two attacks on probes found eleven bugs, all caused by earlier fixes. |
| Refuse every old value that has marshalers, until the program declares them unchanged | Closes every case on paper. But an unchanged program with one enum would no longer open its folders, and every program would add the line unread. |
| Refuse whenever the stamp differs at all | Stops a plain struct that has gained a field beside a decimal, for which the rules are exact. |
| **Refuse where the stamp differs in or beneath a type with marshalers** | Chosen. Only a recorded difference counts, so an unchanged type is never stopped. |

The check is `internal/migrate/frozen/changed.go`. It compares the shape, a union's listed kinds, and a binary state's layout, hidden fields and held types. It runs after the reader, whose errors say more.
A refused value waits, and the sweep lists it. The remedy is a `Migrate` or `Convert` from the type as it was, or `actor.ReadsOldValues`, which leaves the verdict to the reader as before.

The declaration was not in the first plan. It is needed because adding a field used to be free, so one version of a state may have several shapes, and one `Migrate` fits only one of them.
That is also the price: a program that added a field beneath marshalers long ago, and has actors that slept since, must add the line.

A refusal must not count as the misfit that `LateVersion` looks for, or a state would skip a `Migrate` that it is owed.

## The result

Fourteen of the 23 files now pass. One more, `field_of_one_kind_cannot_be_dropped`, shows no misreading but a refusal, and is now listed with those.
900 generated pairs at version 10, each played without the declaration and with it, had no loss and no false refusal in 88,167 passages. Every value that the reader's tests save through `saved` passes the check as its own type.

Eight files stayed open, three of them only in part. We believed that in each the writer had recorded no difference:

| Case | Why nothing shows it |
| --- | --- |
| Three enums whose names or numbers have changed; a new default; a library's form with two fields swapped; two readers that move a time to a zone | The Go fields are the same, and only the methods differ. This is what a form's name covers under `ByMethods`, and old values have none. |
| A nil in a union's kind, from before the kind had that field | The writer took the kind off its list on purpose. |
| An entry in an interface that takes a new type, while another keeps the old one | The stamp lists the types that were held, and not where. |

So does any change to a binary state that was last saved at version 7, whose stamp has no layout.

## The last eight: the program must say

Those ten cases were misread because silence was taken to mean "my marshalers have not changed". That is a guess, so we went back to the option that we had turned down, and met its two objections.

- **Which programs must speak.** Only those with a type that needs `ByFields` or `ByMethods`, and so must change for this release anyway. All ten cases have one. Enums, decimals and UUIDs need nothing: their text is their meaning, as in the new form.
- **When they learn of it.** A node that finds an old folder exits before it converts that, so the old release can take over again. Only after a restore do values wait.

The declaration is `actor.UnchangedMarshalers`. `ReadsOldValues` could not serve, since it also turns off the comparison of stamps, and every program would then have lost the fourteen fixes above.

We also tested the belief, by having the changed program save what it had misread. **It held for only three of the ten:** the new default, the enum behind a lock and the union's nil give the very same bytes and stamps.
In six the bytes differ, and the old writer refuses the type of the last. We refuse nothing on that ground, since an unchanged program with a nonce or a field from the clock also writes other bytes the second time.

All ten now wait in a program that has declared nothing (`unseen_test.go`). What is left is a program whose declaration is untrue. Its test, `marshalers_declared_unchanged_have_changed`, has two programs that store the same bytes for a held parcel and for a free one.

## Conversions, and arrays

A review found three more cases of `old_value_is_misread`.

| Case | Result | Test |
| --- | --- | --- |
| A value was read by the type that its writer had converted from | The stamp lists that type from cluster version 8, so it waits. | `TestOldConvertedValueWaitsForAReleaseFromBeforeItsConversion` |
| The omitted zero of an array of enums took another name | It waits for the program's word, as an enum's does. Both now do so too if the reader no longer omits the field. | `TestOmittedZeroOfAnArrayKeepsItsText` |
| A value from before a folded field skipped its `Convert` | A converted value of version 7 has the very same bytes, so no node can know the right value. Unless its stamp lists the conversion, it now waits if that would change it. The cost is that a sound program with such values must declare `actor.SameMeaning`. | `internal/migrate/frozen/conversions_test.go` |
