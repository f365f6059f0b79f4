# A zero field in a long list got 409

`zero_field_in_a_long_list_gets_409`. It broke P134. Earlier releases give 409 to any other bytes.

**Who found it.** One of our testers, who attacked [the bound on a repeat's work](../security/bug-tiny-repeats-starve-other-tokens.md).

**How it showed.** Each of 2,000 short lines gained a zero time, and the redelivery got 409.

**The cause.** That bound also held when the repeat was the longer body, although that has been admitted by its size.

**The fix.** It holds only for the first body.

**Test.** `TestBugZeroFieldInALongListGets409`.

**Cost.** None.
