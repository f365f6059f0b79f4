# A stored value says what type wrote it

**The problem.** JSON does not say who wrote it, so a reader had to guess: an absent member is a nil pointer, or a field that is yet to be added.
Many bugs had that one cause, and each earlier fix had added a guess.

**The choice.** From cluster version 7 each stored value is followed, in the same bytes, by a stamp. The JSON does not change, and `app.Unmarked`
cuts the stamp off, so no key, id or trace does either. It has up to nine parts.

| Part | Holds | Code in `internal/schema` |
| --- | --- | --- |
| shape | Each field's JSON name and kind, and whether it is a pointer or omitted. No name of a type or a package. | `stamp_shape.go`; the six rules are in `stamp_rules.go`, and the choice among a `Convert`'s forms in `stamp_writers.go` |
| originals | What it takes to get back a `json.RawMessage` that JSON has altered. | `stamp_originals.go` |
| occupied | For a binary state: which fields without a digest are not empty, and which pointers are nil. | `binary_occupied.go` |
| unset | Which pointers are nil, where a marshaler or an embedding may hide that. | `stamp_unset.go`, `stamp_wirestructs.go` |
| former zeros | Which omitted nils only stand for an earlier release's omitted zero. | `stamp_formerzeros.go` |
| quotes | Whether a string that is quoted twice was held with its quotes, where a marshaler may hide the option `,string`. | `stamp_quotes.go` |
| predecessors | From version 8: the forms that the writer converted from. | `stamp_predecessors.go` |
| zero names | From version 8: what an omitted enum's zero is called. | `stamp_zeronames.go` |

A collection's length has a stamp too: how many of its items have each shape, for `End`.

**Cost.** A shape takes the names of the fields and two or three bytes for each, and the frame nine more. Parcelwise's stamps take 11 to 128 bytes, and one more for each number, list and map, and saving and reading one of its states 0.5 to 1.6 µs longer (one run, on a busy machine).
A stamp counts against no limit, up to 128 KiB a value.
A reader of the same shape compares those bytes, and does nothing else. One of another shape makes one more pass over the JSON.
More values wait during an upgrade: those that an old host used to damage. Two things are newly refused, with advice: removing an unused field while adding another,
and a `Convert` whose old type is a catch-all, such as a map, in place of the struct that was stored.

**Checked.** Three nodes went from 379c13b to this, one at a time and under load, with states, items, timers, asks, calls and a gob state. Every count was right, and the stamps began with the last node.

**Rejected: a table of shapes, and an id in each value.** Mail, backups and splits would all have to carry it.

**Rejected: digests in place of the probes.** For a type with JSON methods, the plan was to stamp a digest of each Go field, and let a member change if all of those agree.
That is wrong both ways. A lenient enum that gains a name at its default's number has equal digests, and is misread. A cache that an unmarshaler works out from the clock has
unequal ones, and stops the program that saved it. The probes get both right. So such a type still has them, and its marks, and the shape adds facts: a member that the writer
had a field for is never derived, and one beside fields that all have members of their own needs only one small probe. Their work on a large value is now [bounded](../bugs/cluster/bug-large-state-with-clock-member-stops-later.md).

**The layout.** So the probes cannot be kept for values without a stamp alone. They are kept apart instead: the files `probe_*.go` know no shapes, and ask a `witness` what the stamp says, which `TestProbesKnowNoShapes` checks.

**What is left.** [Values without a stamp](../bugs/values/bug-unstamped-value-is-misread.md), and a new meaning for the same JSON.
