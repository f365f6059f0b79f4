# A program's flags never counted as parsed

`programs_flags_never_count_as_parsed`

**Who found it.** One of our testers, in an attack on that check.

**How it showed.** `flag.Parsed()` was false in `Setup`, which some libraries insist on.

**The cause.** The [check of flags' names](bug-serve-takes-the-programs-own-flag.md) added them one by one, and the library marks only a whole set.

**The fix.** The set is added too.

**Test.** `TestDevPassesFlagsOnAsTheyWereGiven`.

**Cost.** None.
