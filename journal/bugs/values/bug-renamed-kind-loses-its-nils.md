# A union's kind lost its nils when it was renamed

`renamed_kind_loses_its_nils`. No release had it: it came with version 10's list of kinds.

**Who found it.** One of our testers, by reading. We then showed it on three nodes.

**How it showed.** One release renamed a kind in Go, and its actors took a turn. A later one took the pointer off a field of that kind, and read an omitted nil as 0. Without the rename it waited.

**The cause.** A save takes a nil [for a former zero](bug-json-union-escapes-its-stamp.md#the-second-fix) if the value that it replaces had it in the same place, and did not list it. It looked in that list under the new name alone.

**The fix.** A listed kind that the old value is no longer read with may have become any other. So its fields count as listed for each kind that has one of the same name (`withoutFormerZeros`).

**Test.** `TestBugRenamedKindLosesItsNils`.

**Cost.** If one release renames a kind with a nil, and gives a pointer to a field of that name in another kind, its rollback waits.
A kind that is renamed and retyped in one release is [still not checked](bug-json-union-escapes-its-stamp.md#what-is-left).
