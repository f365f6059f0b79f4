# Where all links are narrow, a large write stops its shard

`large_write_on_narrow_links_stops_its_shard`. It is open.

**Who found it.** One of our testers. It is what [an earlier fix](bug-narrow-links-hand-a-large-write-round-for-ever.md) left.

**How it showed.** At 2 Mbit/s, small sends waited for 59 s behind a write of 3.9 MB. Nothing was lost.

**The cause.** A shard has one log, and nothing commits before the large entry has reached a majority.

**Tried, and not kept.** We built a prototype that sends a large command ahead. The leader streams it to its followers, who hold it in memory under its SHA-256, and proposes it only when a majority has it. The answer to a fetch then carries only the hash.
With 3 MiB on links of 100 KiB/s, in three runs each under virtual time:

| | The large write | The longest wait of a small one |
| --- | --- | --- |
| As it is | 61 s | 37 s |
| Sent ahead | 31 s | 2 ms |

The 2 ms flatter it, since the rig narrows each connection by itself. The idea works, but we could not make it safe with a small change:

- It brought back [a worse bug](bug-host-behind-narrow-links-keeps-its-shard.md). No entry is late any more, so a leader whose links alone are narrow keeps its shard. `TestBugHostBehindNarrowLinksKeepsItsShard` failed, with 51 s.
- It helps only if small commands may overtake the large one. The prototype let callers of `Lead.Commit` do that. But the journal proposes in one order, and relies on it: a later turn may have read an earlier one's unsaved rows, and each entry carries the era and the backup epoch as of its place. The session would have to know which turns depend on which.
- What followers hold needs a budget and an expiry, and the stream a new cluster version. Every large write on a sound network would pay a hash and another round trip.

To refuse the write would spare the shard, but that is the earlier bug again: the write would never commit.

**Test.** `TestBugLargeWriteOnNarrowLinksStopsItsShard` is expected to fail. It passes with the prototype.
