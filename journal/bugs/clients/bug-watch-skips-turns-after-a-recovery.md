# A watch skipped new turns after a forced recovery

`watch_skips_turns_after_a_recovery`

**Who found it.** One of our testers.

**How it showed.** A watcher had seen 15 turns, of which a recovery kept 5. It left out the next ten, which were new and acknowledged, and carried on without an error.

**The cause.** A watcher was only a position, and a recovery gives positions out again.

**The fix.** It now also has the token of the turn before its next. A client sends that as `Keelhaul-Last-Token` when it resumes, and gets it in the same header if it has seen no turn yet.
If the actor is behind that turn, or has one with another token there, the watch ends with `expired`. An open stream checks again whenever the token changes. A watch that has
lost nothing goes on. After a restore the clients already ended with `wrong_cluster`. See `internal/gateway/rewound.go`.

**Tests.** `TestBugWatchSkipsTurnsAfterARecovery`, `TestStreamThatOutlastsARecoveryEnds`, and "a watch names its last token" for Python and TypeScript.

**Cost.** A new header, which nodes of earlier releases pass over. One more turn is read as a stream opens, and after each failover.

**What it left.** [Positions that have no token](bug-watch-without-a-token-skips-turns.md).
