# A burst from the TypeScript client jammed a narrow uplink

`typescript_burst_jams_a_narrow_uplink`.

**Who found it.** One of our testers.

**How it showed.** At `379c13b`, of 6,000 small sends begun together over 1 Mbit/s with TLS, under 1,500 were acknowledged in 100 s. Kept to 100 at a time, all took 41 s.
Later fixes hid that case, but of 20,000 only 3,088 got through in 100 s.

**The cause.** The client widened its window by what the node said of its own queue, and so also while the wait was on the link. Most of the link then carried attempts that were cut off.

**The fix.** In Python and TypeScript, an attempt that gets no answer in its time, [while others do](bug-client-crawls-after-a-short-cut.md), halves the window, and for 30 s that grows by one in a round trip. It must grow from its present size: a first
try reckoned from what had been under way, and late answers undid each halving. The 6,000 now take 34 s, and 18,444 of the 20,000 get through in 100 s, which is what the link can carry.

**Tests.** "an attempt that is cut off narrows the window", in both clients' suites.

**Cost.** After a fault in which only some attempts were answered, a far client's backlog for that host grows more slowly, for 30 s.
