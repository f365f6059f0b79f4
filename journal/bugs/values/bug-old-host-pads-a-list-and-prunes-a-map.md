# An old host padded a list, and pruned a map

`old_host_pads_a_list_and_prunes_a_map`.

**Who found it.** One of our testers.

**How it showed.** A release turned `[3]int` into `[]int`, and a struct with `omitempty` into a map, with no `Migrate`. An old host then took a turn. The instalments [500, 400] became [500, 400, 0], and a waived rate of 0 was gone, with no error.

**The cause.** The rules of stamps spoke only of fields. Nothing held an array to the length of a list, or a struct to the keys of a map. And an array counted as having a nil, as a slice has.

**The fix.** Rule 7 in `internal/schema/stamp_rules.go`. Where the writer had a slice, a map, an interface or raw JSON, an array or a struct waits unless it would write the same elements or keys again.

**Test.** `TestBugOldHostPadsAList` and `TestBugOldHostPrunesAMap`.

**Cost.** The same changes made forwards, from a slice to an array or from a map to a struct, now need the `Migrate` or `Convert` that the documents ask for, if a stored value would change. No format has changed.
