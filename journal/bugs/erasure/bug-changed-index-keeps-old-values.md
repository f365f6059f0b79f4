# An index whose function had changed answered from old values for good

**Who found it.** A review, as `changed_index_keeps_old_values`.

**How it showed.** A release changed an index's function and not its version. Sleeping actors stayed under their old values.

**The cause.** The version was the only evidence.

**The fix.** From cluster version 12 a slice's catalog names its last host's executable. Any other host runs a job like the one that builds indexes, which writes only the entries that differ. From the first of those, queries get 503 until the shard is done.
That refuses no release, and also covers a changed `Migrate` or unmarshaler. A sample at the gate would have missed a change for one port in a hundred.

**Test.** `TestIndexFollowsAFunctionThatChangesUnderOneVersion`, `TestIndexThatCannotBeCheckedHoldsUpNoOther`.

**Cost.** Each deploy reads every indexed state again in spare time, and begins anew when a shard moves between releases.

**Until the check has ended.** Queries got old values until the first difference was found, as `changed_index_answers_until_it_is_checked`. We tried two things.

| Attempt | Result |
| --- | --- |
| Give 503 until the check has ended | No answer was wrong. But every deploy stops every index of the program for as long as a build takes, which is 46 s for a million actors on an idle cluster, and begins again at each move between releases. One state that cannot be indexed stops them for good. Three tests of sound use failed, `TestCheckHoldsUpNoOtherTypesBuild` among them. It was undone. |
| Have a page run the function on each actor that it lists, and give 503 if the value differs | Pages listed no wrong actor. But an independent tester found that it stopped sound ones: after an ordinary deploy with large states, and for as long as a cluster was held at version 11 with one entry that the last release had made of the handler's copy. It was undone. |

It ended with [a survey that runs before a node hosts](../../decisions/328-an-index-answers-once-it-is-checked.md). No index now answers before it is checked.
