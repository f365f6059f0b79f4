# A refill keeps the data of a removed type

`refill_keeps_a_removed_type`.

**Who found it.** An independent tester, by reading.

**How it showed.** A type was taken from a sink's `types`. After `refill` its table still had its rows, which no later erasure reaches. By reading, a topic is alike.

**The cause.** `refill` goes by the file, and a sink does not record which types it has written.

**Open.** No fix has been tried. One must spare a type that has moved to another sink of the same schema or topic.

**Test.** `TestBugRefillKeepsARemovedType` is expected to fail.
