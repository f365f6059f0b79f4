# A float rounded a stored integer

`float_rounds_a_stored_integer`.

**Who found it.** One of our testers.

**How it showed.** A release turned an `int` into a `float32`. A stored 123456790 was read with no error, and the handler saw 123456792. So it was for a `float64` or an `any`, beyond 2^53.

**The cause.** A number passed if the float would be written with the same digits. But a float is written with the fewest that tell it from its neighbours.

**The fix.** If the stamp says that the writer had an integer there, the float must hold it exactly (`checkRounding` in `decode.go`). Otherwise the turn fails, as for any other number that it would round.

**Test.** `TestBugFloatRoundsAStoredInteger`.

**Cost.** Such an actor needs a `Migrate`. Without a stamp, or beneath JSON methods, the digits may be a float's own, and still pass. That is **open**, as a case of `marshaler_changes_a_meaning_unseen`: `TestBugFloatRoundsAnIntegerBeneathMethods` is expected to fail. A number that goes from one float to another keeps its digits, as 0.1 does, and not its bits.
