# A derived member fails a typed read of an unchanged program

**Who found it.** A [trial on real nodes](../../decisions/359-values-indexes-and-timers-tried-on-real-nodes.md). It is open, and `5002eb52` does not have it.

**How it showed.** A card keeps its number under `json:"-" store:"number"`, and its `MarshalJSON` adds `on_file` if there is one.
Client and nodes were one executable. `client.Read` and `client.Ask` both failed, and advised building the client with the nodes' types. The client of `5002eb52` read both.

**The cause.** The client never gets the number, so its own method does not write `on_file` again. That member counts as passed over, the number is a zero beside it, and [doubt fails the read](../../decisions/333-doubt-beneath-a-marshaler.md).

**Why it is not fixed.** The JSON and the outlines are those of a method that has renamed a member, which `TestMemberThatAMarshalerRenamesFailsTheRead` demands to fail.
To overlook a field with `json:"-"` would be a guess, since a marshaler may write just such a field, and any other zero would still fail the read.

**To try.** Fill the reader's zero fields, and see whether its own method then writes the member.

**Test.** `TestBugDerivedMemberFailsATypedRead`.
