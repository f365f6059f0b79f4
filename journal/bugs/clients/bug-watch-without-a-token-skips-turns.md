# A watch from a position without a token skipped turns after a recovery

`watch_without_a_token_skips_turns`. It is what [the fix with tokens](bug-watch-skips-turns-after-a-recovery.md) left.

**Who found it.** A test.

**How it showed.** A reader had seen three turns, and a forced recovery kept one. It watched from position 4, and missed the two new turns at 2 and 3. So did a browser's `EventSource` that reconnected.

**The cause.** Nothing said whether a position was from before the recovery or after it.

**The fix.** A position now goes with the count of its shard's recoveries and restores, and a node refuses one whose count is too low (`internal/gateway/rewound.go`).

- A read gives the count. Each client remembers it for its last 16,384 reads, so a program that reads and then watches needs no change. That memory [was unsound, and is gone](bug-later-read-vouches-for-a-lost-position.md).
- For any other position a client says 0. Such a watch can name its last turn's token instead: `WatchAfter`, `last_token`, `lastToken`, `--last-token`.
- An `EventSource` has the count in its ids. It is known by its `Accept`, since earlier clients read ids as numbers.

**Tests.** `TestBugWatchWithoutATokenSkipsTurns`, and "a watch says as of which recovery its position is" for Python and TypeScript.

**Cost.** On a shard that was never recovered or restored, a header. On any other, for good: a program that watches from a saved position, or from that of an answer or a history, gets `expired` until it names the token or reads first.
An `EventSource` ends at a recovery that has lost nothing. During an upgrade, a read that an earlier release answers has no count, so the watch after it may get `expired`.

**What it cannot see.** A request with neither token nor count, as from an earlier client, asks for the history as it is. To refuse that would stop those clients for good after any restore. It [is now refused](../recovery/bug-bare-watch-skips-turns.md) all the same.
