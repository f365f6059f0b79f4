# A long fraction ended every node

`long_fraction_stops_every_node`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** A rate of `0.000…01` with 500,000 zeros, in a struct with an unmarshaler, did what [a vast exponent](../clients/bug-short-number-stops-every-node.md) had.

**The cause.** The copy that the checks are given had only its exponents made small.

**The fix.** A number of 400 digits or more is cut to 31 in that copy.

**Test.** `TestBugVastExponentIsNeverWrittenOut`.

**Cost.** None to speak of.
