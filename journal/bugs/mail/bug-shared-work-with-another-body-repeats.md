# Work that comes again under another root, and with another body, is applied twice

`shared_work_with_another_body_repeats`.

**Who found it.** A review.

**How it showed.** The second of two messages mails what both have gathered. After a recovery they are sent in the other order, and the mail is applied again.

**The cause.** The repeat shares neither root nor body with the listed piece.

**The fix.** All mail of recovered shards is parked until a release, but for exact repeats. That is the second attempt below, with an answer to each harm: see [journal 320](../../decisions/320-mail-waits-for-a-release.md).

**Test.** `TestSharedWorkThatComesAgainInAnotherFormIsParked`.

**Cost.** That mail waits for an operator.

**A failed attempt.** All mail with a listed route and name was parked until the release, which is `alikeRows` without the body. This test then passed. But plain news is parked too, after every recovery that loses mail: the audit's plan `recover` had mail wait for 19 s, and failed `mail`, `asks` and `parked`. Five tests also require news to pass. A repeat that goes to another actor would still be applied. The change was undone.

**A second failed attempt.** A repeat need share nothing with the listed piece, so df63b456 parked all mail of recovered shards while any piece was neither struck off nor released.
That held back the repeat in 20 cases, on any route. But it made sound mail subject to all that can befall a parked message, after every recovery that forgets any:

- [A retry paid a lost call again](bug-retried-news-pays-a-lost-call-again.md), though the operator took the documented steps.
- [An erasure dropped confirmed mail](bug-erasure-drops-news-that-awaits-a-release.md).
- [The receiver's recovery blocked a route](bug-release-leaves-revived-news-parked.md) through every release.

Also, `status` said "healthy" during the hold, the release's preview did not count the mail, and in a mixed cluster `keelhaul mail` spoke of a hold that there was not.
Five tests and the audit's plan `recover` had needed a release added. Those harms take less than this bug does, so the change was undone, and the tests and the audit are as they were.

**Not tried.** The mail could wait at its sender, which avoids those three. But an operator can neither see nor skip it there, so the release would apply the repeat.
