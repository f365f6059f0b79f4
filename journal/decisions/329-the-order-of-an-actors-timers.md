# The order of an actor's timers, and what it costs to know it

**Two problems in one place.** After an outage [a later timer passed a chain of earlier ones](../bugs/calls/bug-later-timer-passes-a-chain-after-an-outage.md).
And to find an actor's earlier timers, each timer walked its slice's agenda from the start, past all other actors' timers. A slice with n overdue timers cost n²/2 steps.

**The order.** A timer that is due after its setter's *moment* keeps its place: every later timer of its actor waits for it. The moment is the setter's due time if that
keeps its place too, and otherwise now. Due times rise along such a chain, so only so many steps come before any other timer. A chain in the past gets no such bit, and starves nobody.
The price is that a chain which cannot keep up delays its own actor's later timers. Timers that version 12 stored have no bit.

The bit alone left fifty short chains out of order. A timer lets sixteen go first at a time, and a step that the first of those sets can be due before the second. So they now step back if one is set before them.

**The cost.** The first timer of an activation is read by one walk through its actor's timers, which also lists the others. Turns keep the list true, so no later timer searches.
An actor with over 64 has no list. It looks in the agenda and among its own timers in turn, with a budget that grows fourfold, and so pays for the shorter of the two.

| 240,000 timers in 64 slices, due within a second; three nodes and the load on four cores; one run each | Before | After |
| --- | --- | --- |
| The last timer was late by | 46.3 s | 4.3 s |
| The longest wait of a send, in the whole run | 7.0 s | 0.4 s |

All of that gain is the list's. The bit changes nothing in that run, which has no chains.

**Options that were not built.**

- To carry the agenda's row to the turn saves no read, since the row has no message. And the scan cannot know of timers that are not yet committed.
- A third row for each timer, by actor and due time, would make every search a seek. It costs each timer a write and a deletion, and needs a migration.
- To read an actor's timers by name at each firing would pass the deletions of all its finished calls each time.

**What is left.** A backlog in which every actor has k timers, with k over 64, costs each search up to min(k, n) rows. We did not measure that case.
