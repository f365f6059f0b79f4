# Work that comes again under another root, and with another body, is applied twice

`shared_work_with_another_body_repeats`.

**Who found it.** A review.

**How it showed.** The second of two messages mails what both have gathered. After a recovery they are sent in the other order, and the mail is applied again.

**The cause.** The repeat shares neither root nor body with the listed piece.

**The fix.** None. The bug is **open**.

**Test.** `TestBugSharedWorkWithAnotherBodyRepeats`, which is expected to fail.

**Cost.** None.

**A failed attempt.** All mail with a listed route and name was parked until the release, which is `alikeRows` without the body. This test then passed. But plain news is parked too, after every recovery that loses mail: the audit's plan `recover` had mail wait for 19 s, and failed `mail`, `asks` and `parked`. Five tests also require news to pass. A repeat that goes to another actor would still be applied. The change was undone.
