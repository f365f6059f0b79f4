# A fix that was started on a dead node kept the hold of the bad release

`fix_on_a_dead_node_keeps_its_hold`. Fixed, together with [`bad_canary_holds_the_sound_nodes`](../handlers/bug-bad-canary-holds-the-sound-nodes.md).

**Who found it.** One of our testers.

**How it showed.** A charge overflowed the stack on two nodes, and the operator started the sound release on them. The charge stayed parked, and `parked retry` failed, until each node had been restarted once more.

**The cause.** The quarantine knew a deploy only by an orderly end, and a dead node has none. The mended code passed its rehearsal, so no proof ever explained the death.

**The fix.** A node keeps a digest of its executable with the recorder's history, and its next process puts that into the death. A hold needs at least one death of the node's own executable, or of an unknown one
(`bearsAny` in `internal/quarantine/holds.go`). Then all the deaths count towards it, as before. Which calls are rehearsed has not changed.

The digest is not in a slot of the recorder, where an earlier release would leave it stale. Every release rewrites the history when it starts, and drops it there.

**Test.** `TestBugFixOnADeadNodeKeepsItsHold`. Both cases of the tester's script now hold.

**Containment,** as deaths in 40 s of three real nodes under a supervisor. One run each; A, B and C are builds with the same bug.

| The handler | Before | A, A, A | A, B, A | A, B, C | version 9, A, B | `379c13b`, A, B |
| --- | --- | --- | --- | --- | --- | --- |
| overflows only in a node, one message | 2 | 1 | 2 | 3 | 2 | 3 |
| the same, two new messages a second | 5 | 4 | 4 | | 4 | |
| calls `os.Exit` only in a node, one message | 5 | 5 | 5 | | | |
| overflows in a sandbox too, one message or many | | | 2 | | | |

**Cost.**

- What crashes only a node kills up to a majority more for each further build that has the bug. With three builds on three nodes, one message killed all three.
- A start reads the executable: 11 ms for 50 MB, and 170 ms from a cold disk.
- `History` and `Death` each gain a field, so the schema of version 10, which was not yet released, is sealed anew. They are written at any cluster version, since a node reads its recorder before it knows that.
  Earlier releases pass a death's field on unread, and act as they always did.

**What is as before.** A death under an earlier Keelhaul counts for every executable. A fix that changes only a setting or a file needs an orderly restart. Nodes without `Isolate` take no digest.
