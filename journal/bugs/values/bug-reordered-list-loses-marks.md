# A lenient enum in a list that is written in another order was read as its default

`reordered_list_loses_marks`. It was a gap in [the writer's marks](bug-lenient-enum-passes-for-derived.md), found by saving every list of three values and reading it with releases that lack some names.

**How it showed.** A type writes its entries newest first. A later release stores `"transit"` in one, and an earlier release reads that as `"free"`, with no error.
Of 192 reads, 20 were wrong for a reversed list, 30 for a rotated one, up to 15 for a sorted one whose names have digits, and 60 if the unmarshaler requires the member in the first entry only.

**Cause.** Members of one name are changed in all the elements at once, and each was then judged by its place.

- One got no mark if the Go element at its index [was unchanged](bug-derived-member-marked-kept.md). In a reversed list that is another element.
- One got no mark if the same text was then written in its place. In a sorted list that may have come from its neighbour.
- None got a mark if the unmarshaler objected to any of them.

**Fix.** The place is only a guess (`internal/schema/probe_namesakes.go`). Members that seem to follow another go unmarked only if the value is read as it is with just those changed.
The same is asked of those that seemed not to matter. If the value then differs, or the unmarshaler has objected to a group of names, they are tried one at a time. No format has changed.

**Test.** `TestBugReorderedListLosesMarks` fails without it.

**Cost.** One or two more decodes for each such group. The tries one at a time decode up to about 1 MiB more in a save. Not measured apart.

**Attacked.** See [what broke and what held](bug-namesake-tries-regress.md).

**What is left.** Beyond that bound, or where the unmarshaler objects to a changed digit, members still go unmarked. That belongs to the open `lenient_enum_passes_for_derived`.
