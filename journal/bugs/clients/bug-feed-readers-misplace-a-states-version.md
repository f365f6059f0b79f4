# The Python and TypeScript feed readers misplace a state's version

**Who found it.** An independent tester.

**How it showed.** TypeScript put a turn's `state_version` inside `turn`, and Python dropped it. So their readers could not tell a state from before a `Migrate`.

**The cause.** The member was added to the feed and to the Go client only.

**The fix.** Both have it in `Change`, beside the state.

**Test.** "a feed gives a state's version beside the state", and `test_a_feed_gives_a_states_version_beside_the_state`.

**Cost.** None.
