# A Python client kept to a node that was slow to reach

`python_keeps_to_a_slow_node`. It came with [the fix for far clients](bug-far-client-never-connects.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** One node's answers were 6 s late, and the others' were prompt. A client fell from 119 sends a second to 2, and stayed there.

**The cause.** The delay was taken for that node's distance, and added to its attempts and probes. So it passed, and as the host it was chosen again. TypeScript had the same mistake.

**The fix.** A client has one distance, to its cluster. Any node's quicker answer lowers it, and a measurement counts for no more than the latest answer that came meanwhile. So it stays high only while all nodes are far.

**Tests.** "a slow node gets no more time than a near one", in both.

**Cost.** A far node that alone can serve a call gets no more time while a near one answers others, as in earlier releases.

**Go** was not changed. It gives a node whose answers or dials were slow up to 4.2 s, as `Config.AttemptTimeout` says. Against a stand-in whose host became 1 s late, and then 3 s, it kept to that host, and each send took 3 s.
That is the price of waiting for a host whose disk is slow, which no other node can answer for any sooner.
