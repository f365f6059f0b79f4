# A table without a map is walked

`table_without_a_map_is_walked`. **Open.** It breaks P68, P128 and P129.

**Who found it.** One of our testers, [behind a lock](bug-save-enters-a-table-behind-a-lock.md). We then showed the first case on three nodes, in a struct that is held by value.

**How it shows.** An unmarshaler points to a table of the package that has no map or interface in it, such as a list.

- If a goroutine replaces that list, under its lock, 14 turns of 2,486 got 500 for an index out of range. Nothing was lost.
- The table's nils are listed as stored, so a release that takes a pointer off one of its fields gets 503. The same goes for [a cache](bug-unstored-nil-stops-a-deploy.md) that is tagged `json:"-"` beneath JSON methods.
- If the table is a graph, the walks [take every path, and then miss later nils](bug-constant-graph-hides-later-nils.md).
  With a `json.Number` in each of twelve ports, a save and a load took 7 s. By the code, they also miss what comes later: a text's option `string`, a union, or the spelling of raw JSON.

**The cause.** A table is known by a map that two readings share.

**The attempt.** We had the search also find each list that two readings share. The first program then served 2,384 turns of 2,384, the graph took no time, and the package's tests passed.
But an unmarshaler may keep one copy of equal values, and then two readings share what is stored. With such a type an omitted nil was read as zero, which is refused today. That trades an error for a wrong answer, so it was not kept.

**Test.** `TestBugTableWithoutAMapIsWalked` is expected to fail.

**The way out.** Store the code alone, and look the table up in the handler.
