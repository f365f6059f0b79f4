# Where features meet

Calls, asks, parking, collections and backups were each added, and tested, by themselves.
So we read the core again as in [46](46-reading-the-core-as-an-enemy.md), this time for
pairs of features. A suspicion counted only once a test failed for it. Eight did. None lost
or doubled a message.

| What met | What went wrong | Now |
| --- | --- | --- |
| Parking, forced recovery | A recovered receiver forgives each sender one gap. Its new host retries parked mail at once, which used that up, and the sender's mail then waited for ever. | A parked copy leaves the gap open. |
| Sequels, history | A page was cut short by its bodies, and a sequel's megabyte is in its result. | Whole records count, in the gateway's budget too. |
| Pipelining, failure | A handler's panic was answered at once, though it could come of an unsaved turn and quote it. | It waits for that turn, as a duplicate does. |
| Timers, a slow actor | 1,000 timers of 100 ms on one actor took all of a shard's 256 slots, and another actor's timer waited behind them. | See below. |
| Mail, a slow receiver | Each of 5,000 waiting routes kept its mail in memory, whatever its size. | Over 1 KiB stays on the disk. |
| Eras, failover | The disk has the age in milliseconds, and the host had it finer. A host that fenced just after an era began could file a turn under the one before, and history then came out of order. | Both have milliseconds. |
| Calls, inspection | Attempts are due by the shard's age, and `/pending` showed that as a date in 1970. | It is converted. |
| Upgrades, failover | An old host says `unknown_type` before it looks for the id, so "not applied" could follow a try that was. | 503, like every other denial after a doubtful try. |

## The slow actor's timers

These were argued, not measured.

- *Pass over an actor that has many firing, and come back.* Each return scans its rows
  again, and timers that fail would hide those behind them until they were parked.
- *No limit for an actor's further timers.* A burst on a few actors would fill the node's
  admission, and clients would be shed where now timers wait.
- *A second pool of 8,192 a node, for timers behind another of their own actor.* Chosen.
  It is a higher limit, not a cure: with more than that due at once on slow actors, the
  other timers of their shards wait again. [48](48-slow-actors.md) replaced it.

## Wrong guesses

We expected the most from the id filter and the cache of tips ([06](06-not-asking-the-store.md)),
against asides, splits and restores, and found nothing. The filter errs only towards "maybe", and
whatever replaces a replica's rows also replaces its cache. Nor had a backup ever held
collections or parked messages; that test passed at its first run.
