# `actortest` let a service's reply of over 1 MiB pass

`long_result_passes`. Fixed.

**Who found it.** One of our testers, by reading.

**How it showed.** A provider returned 2 MiB. A node tries such a call for ever, but the user's test did not fail: the call only stayed without a result.

**The cause.** `actortest` fails on the errors that are marked as needing a new release, and this one had no mark.

**The fix.** It has the mark.

**Test.** `TestBugLongResultPasses`.

**Cost.** None.
