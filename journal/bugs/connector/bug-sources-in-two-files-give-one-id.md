# Sources in two files can give one actor one id

`sources_in_two_files_give_one_id` is fixed.

**Who found it.** A review.

**How it shows.** Two connectors have a source each, of one topic and type, and neither has `ids: own`. If a record leads both to one actor with the same message, one is lost in silence. With different messages, one is a dead letter.

**The cause.** The [refusal of such a pair](bug-two-sources-give-one-actor-one-id.md) sees only one file.

**Why it is open.** Own ids cannot be the default, as that entry says. A source would have to find the others in Kafka, where it need not be allowed to read their groups or bookmarks, and those do not say their type. No such fix was tried.

**Test.** `TestBugSourcesInTwoFilesGiveOneID`, which is expected to fail.

**Since.** `ids` has no default, so two files cannot share ids without saying so. The test is `TestSourcesInTwoFilesMustSayWhoseTheirIDsAre`. See [336](../../decisions/336-sources-that-do-not-guess.md).
