# A marshaler's second struct hid a retyped field

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md).

**How it showed.** A struct has unexported fields, and JSON methods that copy them to and from a second struct with the tags. After a retype, an omitted nil was read as zero (seeds 259 and 2802), text as raw JSON (2556), bytes as text (22441), and a text under `,string` with its quotes (5234).

**The cause.** A stamp has the shape of the Go type, and reflection cannot find the second struct. So the members' names and options were known only as far as they could be told from the fields' names.

**The fix.** The rules are held against the two releases' Go fields and the value that was read, which need no member's name.

- A field that has gone is paired with each that has come (`successors`). If it was nil, and one of those cannot be, the reader waits. A cache that is tagged `json:"-"` is left out of this, and the shape now says which those are.
- A field that is retyped between text, bytes and raw JSON fails if it holds just what `encoding/json` would make of a stored string (`stamp_retyped.go`).
- For each string that looks quoted twice, the stamp says whether the value held it with its quotes or without (`stamp_quotes.go`).

**Test.** `TestBugWireStructHidesARetype` in `test/pairs`, and the three in the file of that name in `internal/schema`.

**Cost.** Two bytes for each such string, and a walk of a value that has one. A reader of another shape pairs the fields once more: a struct of seven fields took 11.5 µs to read against 10.2, by the medians of three alternating runs on a busy machine.
Beneath JSON methods, a release that removes a nil pointer and adds a plain field is now refused, as it is in a plain struct, until the old field is declared `actor.Dropped`.

**What is left.** A field that is tagged `json:"-"`, and stored by a marshaler all the same, is not paired if it is renamed too. Nor is what lies in an interface.

The pairing also refused what was sound, which [has been fixed](bug-renamed-fields-are-refused.md).
