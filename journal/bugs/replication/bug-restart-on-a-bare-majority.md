# A restart on the larger side of a cut stopped that side

`restart_on_a_bare_majority`. Five nodes were cut three to two, and a process on the larger side restarted. It wanted the word of three peers and could reach two.
Its page agreed with its disk, but counted only on three nodes.

Beside an agreeing page, a node now needs only a majority that includes itself. The page cannot know whether a copy of the disk has run on another machine.
But such a copy began a new [boot](bug-snapshot-during-a-cut.md), and voted only after its shard's other replicas had saved that, so they [refuse the original](bug-running-node-is-never-checked.md).

The tests are `TestBugRestartOnABareMajority` and `TestPageAndABareMajorityClearARestart`. It costs nothing.

**Attacked.** All processes of up to nine nodes were killed again and again during joins and drains. None needed an operator.
