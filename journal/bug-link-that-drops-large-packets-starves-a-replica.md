# A link that drops large packets starves a replica

`link_that_drops_large_packets_starves_a_replica`. It is open.

**Who found it.** One of our testers.

**How it shows.** Between two of three nodes, packets of over 1,400 bytes are dropped. Requests are served, but both nodes stay behind, so shards run on two copies. The status says so. `doctor` does not name the link.

**The cause.** [A path](bug-reboot-behind-a-cut-link-waits.md) is judged by its handshake of 44 bytes, which gets through. Replication's trial of 10 KiB fails, but begins no search.

**Why it is open.** We have not tried a fix. A path's trial would have to echo large packets, and only that trial could end a search or a tunnel, where now any direct handshake does.
A connection that falls silent would have to begin a search too. Those of a busy or paused node also do, so this must be tried under overload before it is trusted.

**Test.** `TestBugLinkThatDropsLargePacketsStarvesAReplica`, an expected failure.
