# A batch of 6 kB ended every node

`short_number_stops_every_node`

**Who found it.** One of our testers.

**How it showed.** Sixty bodies `{"rate":"1e-9999999"}` for a `*big.Float` made all three nodes exit in ten seconds. The handler would have refused them.

**The cause.** To see that nothing in a body was ignored, the runtime marshalled the message before the handler could look at it. Such a number is quick to read, and takes hours to write out.

**The fix.** A part of a body that was given only a text or a number has no members to ignore, and is no longer marshalled. The exception is a long integer without an exponent, which may have been rounded. A struct with an unmarshaler of its own must still be marshalled, so it is checked on a copy of its JSON in which each exponent of 100 or more is 30. The handler gets the original. See `internal/schema/body_exponents.go`.

**What is left.** An unmarshaler that refuses the copy was checked on the original, [until later](../values/bug-bytes-field-lets-a-vast-number-through.md). One that finds the number inside a longer text [still is](../values/bug-probes-repeat-a-slow-number.md#what-was-left). A handler that accepts such a number and saves it pays for that itself.

**Test.** `TestBugVastExponentIsNeverWrittenOut`.

**Cost.** A body that is spelt exactly as its message is written no longer has a short cut, so each struct with an unmarshaler in it is read twice.
