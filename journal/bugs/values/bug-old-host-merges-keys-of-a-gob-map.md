# An old host merged the keys of a gob's map

**Who found it.** One of our testers.

**How it showed.** A release added a field to the struct that is a map's key. Its elements had a method `Equal`. An old host read two entries as one, and saved that.

**The cause.** A key's fields count only towards the digest of the map, and one with such elements has none. No list named them.

**The fix.** In a state that has struct keys, and an `Equal`, a lock or an interface, the stamp lists those fields as hidden. A reader of another layout also looks in the gob itself for a key's field that it lacks (`binary_keys.go`). That covers what earlier builds have saved.

**Test.** `TestBugOldHostMergesKeysOfAGobMap`.

**Cost.** Such a state may be decoded once more at each save, and is encoded once more at a load after its fields have changed. No format has changed.
The list does not tell a key's field from an element's of the same name, so that one is guarded only in a plain gob.
