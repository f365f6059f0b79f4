# A Go client read 0 for a moved field of a ByMethods type or an embedded struct

**Who found it.** An independent tester, as `client_reads_zero_behind_methods`.

**How it showed.** A deploy renamed an unexported field and its member, which the marshaler omitted if it was 0. An older client read 900 cents as 0, with no error.

**The cause.** [An outline](bug-old-client-reads-zero.md) had only a struct's own unexported fields with a tag `store`. A `ByMethods` type needs no such tags.

**The fix.** It also has those of embedded structs, and the untagged ones of a `ByMethods` type.
So it has those of a struct that has no marshaler, and lies within one that has.

**Test.** `TestMethodsHideNoMovedField`, `TestEmbeddingHidesNoMovedField`, `TestInnerStructHidesNoMovedField`, `TestInnerStructOfMethodsHidesNoMovedField`.

**Cost.** Each typed read of such a type costs one more marshaling. If a deploy renames such a field beneath the same JSON, and also adds a member, an older client's read fails.
