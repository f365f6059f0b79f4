# A client read 0 for a field that had moved out of an omitted struct

**Who found it.** An independent tester, on real processes, as `client_reads_zero_for_a_field_moved_out_of_a_struct`.

**How it showed.** A `Migrate` moved `customs.cents` to `duty`, and `omitzero` left out the rest of `customs`. An older client's `Read` gave 0 for 900 cents.

**The cause.** For an absent member the client asked only whether the node's type had that name, and not what lay within it.

**The fix.** It compares the two types within an absent member. It does so too within a null or an empty list or map, if the answer has a member that it has passed over.
Beneath a marshaler [only some fields count](bug-omitted-amount-with-other-go-fields-stops-reads.md).

**Test.** `TestOmittedPartHidesNoMovedField`.

**Cost.** If each side's type has a field that the other lacks, reads now fail in those cases too, though the 0 may be true.
