# A body of 24 bytes took a node past its memory

`small_body_with_vast_exponent_stops_nodes`

**Who found it.** One of our testers.

**How it showed.** Twelve bodies `{"Cents":"1e600000000"}` for a number of any size took nodes to twice their `--memory`. It is the same bug as [short_number_stops_every_node](../clients/bug-short-number-stops-every-node.md).

**The cause.** To see that nothing in a body was ignored, the runtime marshalled the message before the handler could look at it. Such a number is quick to read, and takes hours to write out.

**The fix.** A part of a body that was given only a text or a number has no members to ignore, and is no longer marshalled. The exception is a long integer without an exponent, which may have been rounded. A struct with an unmarshaler of its own must still be marshalled, so it is checked on a copy of its JSON in which each exponent of 100 or more is 30. The handler gets the original. See `internal/schema/body_exponents.go`.

**What is left.** An unmarshaler that takes the vast number and refuses the smaller one is checked on the original. So is one that finds the number inside a longer text. A handler that accepts such a number and saves it pays for that itself.

**Test.** `TestBugVastExponentIsNeverWrittenOut`.

**Cost.** A body that is spelt exactly as its message is written no longer has a short cut, so each struct with an unmarshaler in it is read twice.
