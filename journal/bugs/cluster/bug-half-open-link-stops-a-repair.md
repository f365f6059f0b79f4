# A link that passed heartbeats, but no snapshot, stopped a repair

`half_open_link_stops_a_repair`.

**Who found it.** One of our testers, who attacked [the fix for a cut link](bug-one-cut-link-stops-a-repair.md). The previous release has it too.

**How it showed.** A firewall dropped one node's new connections to another, or their link lost large packets. A drain or a repair then stood at 3 of 19 replicas until the heal. With the link cut altogether it ended in 11 s.

**The cause.** A leader took any word from a newcomer as proof that it could feed it. The newcomer answered each heartbeat, on an old connection, to say that it had no replica. Each snapshot needs a new one, and failed.

**The fix.** A leader notes the snapshots that end without the receiver's verdict. If a run of those spans 8 s, the newcomer is out of reach, as a silent one is: another voter takes over, or the move goes elsewhere.
A refusal ends the run, since it has crossed the link. A snapshot that is under way adds nothing to it, however long it takes.

**Test.** `TestBugHalfOpenLinkStopsARepair`. On real processes the drain took 12 s, the repair 19 s, and a drain over a link that lost large packets 42 s, since each snapshot there waits 10 s to fail.

**Cost.** A newcomer that lets two snapshots in a row time out for another reason, such as a stalled disk, makes the shard change its host, and may be passed over for five minutes.
