# An enum whose 0 had been named "unspecified" stopped actors at the upgrade

**Who found it.** An independent tester, as `named_zero_stops_actors_at_the_upgrade`. No release had it.

**How it showed.** Tickets from before that name got 503. With 0 unnamed again, as the error advised, the later tickets did.

**The cause.** A zero without a text [waits once 0 has a name](../../decisions/303-stored-values-attacked.md), lest an unset stage become *paid*. A sound name has the same bytes, and the program had no way to say which it is.

**The fix.** `actor.UnsetName[Priority]("unspecified")` says so, and the error names it. It holds for that name only, so a later renumbering still waits. To undo the wait would bring back a wrong answer, which is worse.

**Test.** `TestZeroThatHadNoTextTakesOnlyTheNameThatMeansUnset`.

**Cost.** Those actors still wait under the unchanged program. `schema check --url` shows them before the upgrade.
