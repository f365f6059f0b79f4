# A host that kept pausing kept shards that nobody could reach

`host_that_keeps_pausing`

**How it showed.** A node was stopped for 1.3 to 1.6 s at a time and ran for 30 ms in between, as a throttled or swapping machine does. Sends to its actors waited for as long as that lasted.

**Cause.** It rightly called itself starved, and followers bear 4.5 s of silence from a starved leader. But callers drop a connection after 1.2 s.

**Fix.** A follower counts its leader's silences of a second or more that have under half a second between them (`stutter` in `internal/replication/starved.go`).
After three, a starved leader is given up 0.7 s into the next. The followers decide, because the paused node's own ticks hardly pass. A starved node is not handed the shard back.

**Test.** `TestBugHostThatKeepsPausing`. With real processes: `test/record/run.sh -seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600`.

**Tried.** At first a follower stopped counting when it gave the leader up. Two that had begun at different pauses then took turns to doubt, and never elected another.

**Cost.** A node so overloaded that it is silent for three seconds on end, but for moments, now loses its shards to followers that are not starved. No format changed.

With real processes, the longest wait of a send in 18 such faults was 9 s.
