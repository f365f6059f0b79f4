# An old host erased an empty list

**Who found it.** An independent tester, as `old_host_erases_an_empty_list`.

**How it showed.** A new field was nil for "no limit" and empty for "none". Old hosts dropped the empty one, and `schema check` called the rollback safe.

**The cause.** The reader used the digest's idea of blank, which includes an empty list or map.

**The fix.** A reader drops only what would come back the same, which is nil. The digest keeps its own rule. An empty list under `omitzero` also survives a change to a pointer.

**Test.** Rows of `TestTable`. The generated pairs now count such a loss.

**Cost.** An earlier release waits for a value whose added list or map is empty and not nil, unless the field has `omitempty`.
