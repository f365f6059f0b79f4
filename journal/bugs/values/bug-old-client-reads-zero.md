# An older Go client can still read 0 for a moved field

**Who found it.** A review, as `old_client_reads_zero`. It had these three cases. [A fourth](bug-omitted-new-field-hides-a-move.md) and [a fifth](bug-marshaler-hides-an-omitted-move.md) are fixed but for what their entries say.

**Two newer releases side by side.** The answer came from one and the outline from the other. `Read`, `Items` and `Feed` now send the hash of their type's outline, and a host whose own differs gives it with the values.
A hash in the answer would not do: the client would have to fetch that outline, and may reach only nodes of another release.
The tests are `TestHostsGiveTheirOutlinesWithTheirValues` and `TestStateIsJudgedByItsOwnReleasesOutline`. A client of other types than the host's gets the outline with each answer, in place of a second request for some.

That leaves `Ask`. Replies come in batches of many types, whose frames have no place for an outline, so the client still asks afterwards. So it does for nodes from before cluster version 12.

**A rename within a `MarshalJSON`, of a member that is omitted when empty.** We had the client compare the answer with what its own marshaler writes. That caught only members that are never omitted, which were caught already, so it was undone.
A node could find its members by marshaling made-up values, but that would run the program's code outside the quarantine, at any client's request.

**A field that leaves an omitted struct with a `MarshalJSON`,** and has no `omitempty` of its own. To compare such fields [stopped sound reads](bug-omitted-amount-with-other-go-fields-stops-reads.md), so that was undone.

**What is fixed.** An outline now has the unexported fields of a type with a `MarshalJSON`. If the client has passed over a member, and each type has a field that the other lacks, the read fails: `TestMarshalerHidesNoMovedField`.
Each read of such a type costs one more marshaling.

**What is left of that case** is a rename with the same stored fields. Answer and outline are then those of an unchanged marshaler that adds a member only on a node, as from a key that clients lack. To refuse both would leave that program no typed read. A hash of the types would be the same too.

**Ended.** [The gate refuses](../../decisions/332-what-clients-omit.md) a reply whose field may have moved, and [doubt beneath a marshaler fails the read](../../decisions/333-doubt-beneath-a-marshaler.md).
The tests are `TestReleaseThatChangesWhatClientsOmitIsRefused`, `TestMemberThatAMarshalerRenamesFailsTheRead` and `TestFieldThatLeavesAnOmittedMarshalerFailsTheRead`.
