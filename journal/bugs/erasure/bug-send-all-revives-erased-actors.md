# send-all gave erased and ended actors a state again

`send_all_revives_erased_actors`, found by an independent tester: at `--rate 50`, two orders were charged 19 s after one had been erased and the other had ended.

**Cause.** The command lists actors ahead of its sends, and a send could not say that it was only for an actor with state. Shorter pages would only have narrowed that race.

**Fix.** Its requests have `Keelhaul-If-State`, by the Go client's `Config.IfState`, and the host decides in the actor's order. The id is looked up first, so a repeat is still a duplicate. A message in doubt is settled by a bar, like a failure.

**Test.** `TestSendAllPassesOverAnActorThatHasGoneSinceItWasListed`.

**Cost.** One header, and one field between nodes. A node of an earlier release passes over both, so [they wait for cluster version 12](bug-old-host-ignores-if-state.md).
