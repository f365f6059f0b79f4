# 182. The 22 open bugs of stored values

This is what [the new codec](181-the-runtime-writes-values.md) makes of each. The verdicts are for values in the new form. *Refused* means that the table refuses the deploy, and that a value which still meets such a reader waits.
The tests are in `internal/values`, unless they say otherwise.

| Bug | Verdict | Shown by |
| --- | --- | --- |
| `unstamped_value_is_misread` | Impossible: no value lacks its schema, and a turn with no room for that fails. | `TestTable`, `TestDamagedValueIsAnError`, `actor`'s `room_test.go` |
| `unmarked_string_is_retyped` | Refused: text, bytes, raw JSON and words are four kinds. | `TestTable` |
| `inserted_field_reads_other_bytes` | Impossible by fields, which go by name. Refused by methods, since the Go fields differ. | `TestByMethodsIsReadOnlyUnderItsNameAndFields`, `pairs`' `TestBugChangedFieldsPassForARename` |
| `stored_field_passes_for_a_cache` | Impossible: a hidden field must say whether it is stored. | `TestWhatCannotBeSeenThroughDoesNotStart`, `TestByFieldsIsJudgedAsAPlainStruct` |
| `union_is_only_partly_stamped` | Does not start without `Kinds`, and is then a struct of pointers. | `TestUnion` |
| `marshaler_changes_a_meaning_unseen` | Impossible by fields: no marshaler runs. By methods, see proof 2. | `TestByFieldsIsJudgedAsAPlainStruct` |
| `namesake_hides_a_lost_field` | Impossible: a field is known by its place. | `TestTable` |
| `lock_respells_raw_json` | Impossible by fields: raw JSON is stored as bytes. By JSON methods it does not start, and by binary ones the save fails. | `TestByFieldsIsJudgedAsAPlainStruct` |
| `late_migrate_runs_on_new_actors`, `rollback_strands_new_actors` | The release that forgets its `Migrate` is refused, and so begins no actor. | `TestTable`, and the tests of the gate |
| `lenient_enum_passes_for_derived`, `binary_enum_passes_for_derived` | Impossible: nothing is judged to be derived. A word that is not written again waits. Beneath `ByMethods`, see proof 2. | `TestEnumIsReadByItsName` |
| `convert_refuses_values_from_before_its_field` | Gone: the earliest form takes the value. | `TestChoiceAmongForms` |
| `sound_changes_are_newly_refused` | Gone by fields, but for proof 3. By methods, a new form name admits any change. | `TestTable`, generated pairs |
| `runtime_upgrade_stops_a_working_program` | The slow `Put` went with the probes. A marshaler that drops an offset is still refused by methods, rightly, and is saved whole by fields. | `TestWhatWouldNotComeBackIsNotSaved` |
| `derived_field_in_form_stops_actor` | Gone: a read compares nothing beneath a declared type. | `roundtrip`'s `TestBugMarshalerWithClock` |
| `widened_uint8_list_stops_its_actor` | Gone. | `TestTable` |
| `copy_is_compared_with_a_shared_map`, `table_without_a_map_is_walked` | Impossible: a field tagged `store:"-"` is never entered, by a save or, if it has a map, by the checks of a client's body. | `TestLoadedAttachesWhatIsNotStored`, `clientjson`'s `TestBodyIsCheckedWithoutEnteringATable` |
| `save_probe_hangs` | Impossible: a save gives an unmarshaler only what its marshaler wrote. | `shown` in `declare_test.go`, whose methods panic |
| `unmarshaler_hides_what_it_reads` | Stays: proof 4. It refuses a client's body, and loses nothing. | its open test, in `clientjson` |

## What no system could see

1. **A value from before version 7.** `struct{ Limit *int "omitempty" }` with a nil, and `struct{}`, both stored `{}`. A reader with `Limit int` must refuse the first and read the second, and has the same two bytes.
   So with `"HELD"` as a text and as three bytes. Whatever reads those bytes is wrong for one of the two writers.
2. **Changed methods under `ByMethods`.** Take two releases with the same Go fields `{A, B int}` and the same form name, of which one writes A first and the other B. Each reads the other's bytes without an error, and writes the same bytes again.
   A third release that has only swapped the *names* of A and B, and means the same, behaves just as the second does. Only the author knows which it is, and the form's name is where they say so.
3. **An enum that can no longer read its zero's name** looks just like one that was renumbered: both refuse "booked", and have something else at 0. One must wait, so both do.
4. **A member of a body that an unmarshaler reads as its default.** One unmarshaler ignores `Speed` unless it is 2, and another takes "normal" for its default. On every input that we could try they may agree, and differ only in what their author meant. To accept the body would apply a misspelt field as zero, so it gets 400.

## What stays open

An old value keeps the old reader's holes until it is rewritten. They need a type that was changed after the value was last saved, and no record from before version 11 can show such a change. From the upgrade on, the gate refuses one until the sweep has ended.
Proof 1 covers the values without a stamp. For the others we have no proof, only the decision to probe no further. Their tests remain, under the names `old_value_is_misread` and `old_value_is_refused`. Those that showed a fault of the old *writer* are deleted with it.
