# An empty number stops a binary state

`empty_number_stops_a_binary_state`. **Open,** as a case of `sound_changes_are_newly_refused`. It breaks P129, and is new at cluster version 10.

**Who found it.** One of our testers.

**How it showed.** A state whose binary form was JSON had a pointer to an empty `json.Number`, and a field after that. A release added a field at the end, and the actor got 503: the old field was called new. Nothing was lost.

**The cause.** An empty number is written as 0. A field that comes back as another gets no digest, and the stamp has its original instead. The check of gained fields took any field that has a value and no digest for a new one.

**The attempt.** The check did not doubt a field with a part whose original is in the stamp. That served the state. But an original is known by its JSON alone, so [an inserted field could take another's](bug-inserted-raw-field-takes-anothers-original.md).
And a state with 4,000 raw values overran its turn (`added_field_stalls_a_binary_state_with_raw_json`). One of our testers showed both, and it was undone. To excuse only a `json.Number` is untried.

**Test.** `TestBugEmptyNumberStopsABinaryState`, which is expected to fail.

**The way out.** Add a `Migrate`.
