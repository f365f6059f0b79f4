# A constant graph hides the nils that come after it

`constant_graph_hides_later_nils`. **Open,** as a case of [`table_without_a_map_is_walked`](bug-table-without-a-map-is-walked.md). It breaks P68 and P128.

**Who found it.** One of our testers, as the older half of [a bug behind a lock](bug-save-enters-a-table-behind-a-lock.md). We then showed it on three nodes, with no lock.

**How it showed.** An unmarshaler turned a code into a pointer to one of twelve constant ports, which pointed to each other. Each turn took about a second. A release took the pointer off a later field, and "no limit" was read as 0.

**The cause.** The walk that lists unset fields ended cycles, but took every path through the graph. When its budget was gone it returned what it had, as if the rest had no nils.

**The attempt.** The walks followed each pointer once, and one that was still cut, by its budget or its depth, listed every field that may be unset. Those turns then took 4 to 9 ms, and the release waited.
One of our testers then showed four new bugs on real nodes, so it was undone:

- `graph_and_union_stop_an_unchanged_program`: with a union beside the graph, every save got 500, since a walk that still takes every path was now reached.
- `long_stored_list_refuses_sound_changes`: a stored linked list of 600 cut the walk, and sound changes to other fields got 503 or 500.
- `cut_walk_strands_a_rollback`: so did the rollback of an `int` that had become a `*int`.
- `cut_walk_hides_a_unions_nil`: a union's nil beyond the cut was read as zero.

Saves that walk a large table of pointers also took two to four times as long. These four have no tests of their own.

**Test.** `TestBugConstantGraphHidesLaterNils`, which is expected to fail.

**The way out.** Store the code alone, and look the table up in the handler.
