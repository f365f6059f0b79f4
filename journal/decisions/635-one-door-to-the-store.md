# One door to the archive's store

**Problem.** The shipper, the bases, the recorder, the sentry and the lease each used their node's own link. Testers showed that one node
without the bucket stopped every cut, that a folder which hung held them all for good, and that a lost mount made a hole.

**Choice.** All go through one store (`shipping/place.go`). A request ends with its context, and is made only where the mark is.
If it fails, or lasts 2 s, the node tests its routes by a small write: its own link, and then up to three peers. It takes the first that works,
and repeats there what was waiting on its own link. It tests its own link again every 30 s.

| Option | Why not |
| --- | --- |
| A node without the bucket gives up its shards | In an outage every node would. |
| A follower ships the log | That leaves out the bases and the records. |
| Try the next route after each failure | In an outage, whole segments would cross the cluster in vain, and errors would name the wrong node. |
| Look at the mark after a write | It passes if the mount is back by then. |

These were reasoned, and not built.

A node that has never seen the mark uses no peer. The place may then be one node's own disk, and peers would hide that.
So a node that restarts without its mount still stops the cuts, and `doctor` says why.

A node of cluster version 13 answers an unknown request with no trouble. So a relayed request counts only if the answer has the store's own.
Nothing stored has changed, but for the file `write-probe`.

**Cost.** In the test of a silent link the newest cut stays under 8 s old. The standby's nodes do not use this door: they hand their shards over.
