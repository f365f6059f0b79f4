# A derived member failed a typed read of an unchanged program

**Who found it.** A [trial on real nodes](../../decisions/359-values-indexes-and-timers-tried-on-real-nodes.md). `5002eb52` does not have it.

**How it showed.** A card keeps its number under `json:"-" store:"number"`, and its `MarshalJSON` adds `on_file` if there is one.
Client and nodes were one executable. `client.Read` and `client.Ask` both failed, and advised building the client with the nodes' types. The client of `5002eb52` read both.

**The cause.** The client never gets the number, so its own method does not write `on_file` again. That member counted as passed over, the number is a zero beside it, and [doubt fails the read](../../decisions/333-doubt-beneath-a-marshaler.md).

**The fix.** The client copies the value, fills the zero fields that `encoding/json` does not read, and has its own method write that: with all of them filled, and then with each alone.
A member that then appears is one that the client's own release writes, and so no new name. Only that evidence counts: a fill that shows nothing leaves the doubt.

| Option | Why not |
| --- | --- |
| Overlook a zero with `json:"-"` | A guess, since methods may write and read just such a field. Any other zero would still fail the read. |
| Overlook a field that does not come back when it is filled | A guess too: the method may only have dropped a value that it found invalid. |
| Trust a node that has the same executable | Most clients are another program, and a repeat gets the reply of an earlier release. |
| Have the node say what its own type passes over | Exact, but a request for each read, and a new way into the program's code. |

**What stays.** If the method writes the member only for certain values of the private field, such as `"gold"`, the fill does not show it, and the read fails as the manual says. It gives no wrong value.

**Cost.** Only a read that passes over a member beneath a marshaler pays: a copy, and a call of the method for each private field until the member shows.

**Test.** `TestMemberThatIsDerivedFromAPrivateFieldIsNoRename`, which also has a rename beside such a member.
