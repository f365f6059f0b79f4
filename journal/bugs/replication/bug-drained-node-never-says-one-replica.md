# The steps for an upgrade with one replica had a wait that never ended

`drained_node_never_says_one_replica`.

**Who found it.** One of our testers.

**How it showed.** With `--replicas 1`, the documents said to drain a node, and to wait until the status says "keeps one replica". It stayed "degraded".

**The cause.** The steps left out `node resume`. A drained node takes no share until then, and the status is right to say so.

**The fix.** Both documents now say: drain, stop, start, resume, and then wait. The program is unchanged.

**Test.** None is kept, since only the documents were wrong. We followed the new steps on each of three real nodes: every wait ended, and every actor kept its turn.

**Cost.** None.
