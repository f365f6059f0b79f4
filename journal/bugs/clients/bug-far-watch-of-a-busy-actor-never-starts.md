# A Python client that was 200 ms away could not watch a busy actor

`far_watch_of_a_busy_actor_never_starts`

**Who found it.** An independent tester of [the fix for starved watches](bug-starved-watch-skips-a-turn.md), before that was released.

**How it showed.** With TLS and a round trip of 200 ms, five of six watches without a position ended with `Unavailable`.

**The cause.** A watch asks again if its answer may be too late. Python closed the connection after each question, so every one paid three round trips, where 500 ms are allowed.

**The fix.** It reads the answer to its end, and asks again on the same connection.

**The test.** `test_a_watch_asks_again_on_the_same_connection`. Go and TypeScript were not tried at that distance.
