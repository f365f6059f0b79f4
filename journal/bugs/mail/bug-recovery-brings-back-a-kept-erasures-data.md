# A sender's recovery brought back data that its receiver had erased

`recovery_brings_back_a_kept_erasures_data`.

**Who found it.** An independent tester, on real processes.

**How it showed.** If the erased mail had been applied, the skip of its repeat put the body into the history. If it had been parked, the repeat was applied.

**The cause.** A skip always recorded the body. And mail that an erasure dropped was counted like an answer, which scans leave out.

**The fix.** Dropping parked mail breaks the pair's chain of records, so a scan lists it as untraced and the repeat is parked. At an actor that was ever erased, the skip of doubted mail is an erased turn, which also has the parked copy purged.

**Test.** `TestRepeatOfErasedMailBringsNothingBack`.

**Cost.** Such a skip shows no body, even of news. Erasures from before cluster version 12 are not known.

**Fixed later.** `skip_shows_mail_erased_before_the_upgrade`: while any mail is untraced, a skip keeps no body. See [journal 320](../../decisions/320-mail-waits-for-a-release.md) and `TestSkipKeepsNoBodyOfMailThatVersion11Erased`.
