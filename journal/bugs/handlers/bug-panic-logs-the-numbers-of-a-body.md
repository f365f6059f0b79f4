# A panic logged the numbers of a message

`panic_logs_the_numbers_of_a_body`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A handler wrote to a nil map, and the log had a card's number and its PIN in hexadecimal. Another used a number from the body as an index, and the log quoted it.

**The cause.** Go's stack has each function's arguments, and a message is its handler's receiver. Go's own panics quote indices and lengths.

**The fix.** The logged stack has only functions and lines, and the numbers are taken out of Go's own panics. The same mistake was in a provider's errors: one of decoding its request or encoding its reply was logged whole, and now only the runtime's own advice is, with the type of the cause.

**Test.** `TestBugPanicLogsTheNumbersOfABody` and `TestARequestThatDoesNotFitIsKeptFromTheLog`.

**Cost.** The log says less. The sender and the parked message still get the whole text of a panic.

**What is left.** When Go itself ends a node, as for a stack overflow, it prints its own report with arguments. That has [a fix of its own](bug-crash-logs-the-numbers-of-a-body.md).
