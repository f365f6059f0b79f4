# Work that comes again under another root, and with another body, is applied twice

`shared_work_with_another_body_repeats`.

**Who found it.** A review.

**How it showed.** The second of two messages mails what both have gathered. After a recovery they are sent in the other order, and the mail is applied again.

**The cause.** The repeat shares neither root nor body with the listed piece.

**The fix.** None. The bug is **open**, and no fix has been tried. One would park all mail of a listed route and name until the release, which is `alikeRows` without the body. That also holds up plain news, which many tests require to pass.

**Test.** `TestBugSharedWorkWithAnotherBodyRepeats`, which is expected to fail.

**Cost.** None.
