# A sink keeps states from before a `Migrate`

`sink_keeps_states_from_before_a_migrate`.

**Who found it.** An independent tester.

**How it showed.** After such a deploy, an idle actor's row kept its old form beside rows of the new one, and `/readyz` said nothing.

**The cause.** A migration changes what a read shows without a turn. Neither the cursor nor the sink records the state's version.

**The fix.** To compare the record of schemas would not be enough: it changes with the first new node, while old hosts still give the old form. So a host gives each state's version with it, and the node that answers gives those of its program with each page. A part saves behind its cursor the oldest version that it may have written. While it has seen a later one, `/readyz` asks for a refill. A refill in the middle of a deploy clears that only if no old host has served the copy.

The sink goes on writing, since a stop would hold up erasures. It does not copy the states again by itself: a topic and a webhook would get records at positions that their readers are told to drop.

**Test.** `TestSinksAreNotReadyOverStatesFromBeforeAMigrate` and `TestOldFormIsRememberedWhicheverNodeHasShownIt`.

**Cost.** Only for a type with a `Migrate`: the feed, a list of states and an export have one more member. Its sink asks for a refill even if every actor has had a turn since, and once if release 79a1140c made the copy. A connector of that release does not take the longer cursor, and asks for a refill too.
