# A feed from now began late, and skipped turns

`feed_from_now_skips_turns`.

**Who found it.** An independent tester.

**How it showed.** With one node of three paused, readers in all three clients left out the turns of their first 3 s, with no error.

**The cause.** "Now" was whenever an attempt succeeded, [as it had been for watches](../clients/bug-watch-skips-turns-behind-a-paused-node.md).

**The fix.** Each client begins a feed from now by the code that begins a watch: it asks several nodes at once, and fails if none answers.

That was not enough. Sends that waited for a failover beside the reader were served first, and readers got 3 turns of 30. So a host keeps marks of when it fed its last 15 s of turns, by its monotonic clock.
A node that has taken over 50 ms to reach the shards asks each where it was that long ago. No two clocks are compared.

**Test.** `TestReaderFromNowSkipsNoTurnBehindASilentNode`, which fails without either half, and a case each in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** Up to five first requests for each such reader, and up to 10 KB for each busy shard with a feed. A reader from now fails, where it used to wait, if a shard is down or has not begun the feed.

**What is left.** The start is when the request reaches a node that answers. For nodes of the last release, see [the sequel](bug-feed-from-now-skips-turns-in-an-upgrade.md).
