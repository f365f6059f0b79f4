# A quiet actor's watch ended in a cluster that had once been restored

`quiet_watch_ends_after_a_restore`.

**Who found it.** One of our testers.

**How it showed.** A watch began after a restore, from 1 or from a saved position and token. Its actor stayed quiet for the retention, and a node restarted. The watch ended with `expired`, though nothing had been lost since it began.

**The cause.** With the last turn gone from the history, a node has no token to compare, and goes by the count of recoveries. All three clients asked again with the count that they had begun with, which was 0.

**The fix.** They take the count from each stream that a node begins. The node reads that count before it checks the position, so the position holds as of it. A stream with no count, as from an earlier release, changes nothing.

**Tests.** `TestBugQuietWatchEndsAfterARestore`, and "a watch takes its count of recoveries from each stream" for the other two.

**A stream that lasts through a recovery** gave its count only as it began, so the same happened to it later, as a review found. Now a node that hears of a recovery checks each watcher's last turn at once, and sends the new count in the stream, as `recoveries: N`. Older clients pass over that. `TestQuietStreamTellsOfARecoveryThatKeptItsTurn` shows it.

**Cost.** One read for each watcher after a recovery. A watch whose last turn had expired before the recovery ends then, and not at its actor's next turn.
