# With the longest time-out, a call never ended

`longest_timeout_never_ends_a_call`. Fixed.

**Who found it.** One of our testers.

**How it showed.** A provider had `Timeout: math.MaxInt64`. Each attempt succeeded, was taken to have overrun, and was made again for ever.

**The cause.** The host adds the turn's time-out to the provider's, which overflowed. A rehearsal doubles either.

**The fix.** A provider's time-out, and `--turn-timeout`, count as a year if they are longer.

**Test.** `TestBugLongestTimeoutNeverEndsACall`.

**Cost.** None.
