# An omitted 0 of version 11 counts as given

**Who found it.** A review, as `omitted_zero_counts_as_given`. It is in the fault model for a field that becomes a pointer before or within the upgrade to version 12. A later change is [refused](bug-gate-misses-an-omitted-zero.md).

**Why no node can do better.** At that version, an omitted 0 behind an embedded pointer had the same schema and bytes as a pointer to 0. A reader with a pointer should get nil for the one, and 0 for the other. We go by the unchanged program.

**Test.** `internal/values/bug_omitted_zero_counts_as_given_test.go` compares the bytes, and is expected to fail.
