# A change from string to []byte, or within a binary form, misread stored values

`retype_is_misread`. A status `"HELD"` is also the base64 of three bytes, and a release that made the field `[]byte` read it as those. A release that
swapped two numbers in a binary form read what was owed as what was paid. Neither gave an error, and the next turn saved the result.

**Cause.** The stored bytes did not say enough. No reader could have told, so both fixes change what is stored, as part of folder format 3.

**Strings.** In stored JSON, a string that could be base64 has a space before it if it is text, and a tab if it is bytes (`internal/schema/marks.go`). A field of the other kind refuses it.
White space needs no new field in five kinds of row, leaves the JSON valid, and is gone from histories and reads.

**Binary forms.** The form is followed by a digest of each of the state's fields (`digest.go`). A reader must come to the same digests, or the turn fails and asks for a `Migrate`.
Fields may still be added and integers widened. A field is given no digest if the same code might read it differently later: if it has a method `Equal`, or
points to something global. A field of the state that `UnmarshalBinary` works out, from the clock say, is recognised by its having no effect on the form. So is [one that lies deeper](bug-nested-derived-field-stops-actor.md).

**Tests.** `TestBugRetypeIsMisread`, `TestBugBinaryFormIsMisread`, and `TestDigestsNeverChange` for the format.

**Cost.** One byte for each such string, and a scan of all JSON that is saved; a second pass too, if the type has bytes or a marshaler.
By `BenchmarkTurn`, best of five alternating runs, a shipment's decode and encode take 1.46 µs against 1.30, and larger states 2 to 7% more. The machine was so busy that runs of one build differed by up to 2.5 times.
A binary state grows by 10 bytes and 9 for each field, at any depth, and is walked three more times in a turn; that is not measured. Renaming one of its fields, even an unexported one, now needs a `Migrate`.

**What cannot be fixed.** Values saved before this have no marks or digests, until they are next saved: the same bytes were written for both meanings. A new meaning for the same
value of the same type, such as cents to dollars, shows nowhere.

**What is left.** A string that a marshaler writes has no mark unless the value holds it, as text or as bytes but not both. Nor has a value that its marks would take over the limit for an item, a message or a turn.
These, and the values from before the marks, are the open bug [`unmarked_string_is_retyped`](bug-unmarked-string-is-retyped.md).

**Rejected.** A hash of the Go type: it flags harmless changes, and misses a change to the code of a form. Requiring that a binary form be written again byte for byte: `gob` does not
do that even for one type, and two swapped fields do.

**Attacked.** Six faults were found and fixed.

- A retype behind a marshaler was still misread. Its strings are now marked by how the value holds them (`holdings.go`), at the cost of a walk of such a value on each read and write. Not measured. `TestRetypeBehindAMarshalerIsSeen`.
- Unmarshalers and `json.RawMessage` were given the marks, which stopped one that parsed by hand. `TestProgramsSeeNoMarks`.
- Marks went into the keys of calls and the digests of mail. A release that placed them differently would have paid twice after a restore. `TestMarksChangeNoKey`.
- Marks took a state of nearly 8 MiB over the limit, which stopped its actor. `TestMarksTakeNoTurnOverItsLimit`.
- A binary state with a derived text, time, list, map or struct stopped for good once that changed. `TestDerivedFieldOfAnyKindStopsNoBinaryState`.
- A digest walked global structs that a lock guards, and a write to a map there would have ended the process. A field that points to one now has no digest. `TestWhatALockGuardsIsNotWalked`.

A `Migrate` or a `Convert` that reads stored bytes into an `any` is refused like any other retype. It can use `json.RawMessage`.

**Attacked again.** A derived field still stopped a binary state whose form had grown, or ranged over a map. Both are [fixed](bug-nested-derived-field-stops-actor.md).
The changes that keep marks from keys, digests of mail and the limit on a turn were read again, without new tests, and no fault was seen.
