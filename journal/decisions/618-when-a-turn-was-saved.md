# When a turn was saved

## The problem

A watch without a position must yield every turn that is saved after it begins. [Looking back](343-a-watch-that-asks-late.md) left two gaps. The question's own way to the node could take seconds, and the host went by when a turn began.

## The choice

**The host says how old the turn at its position is.** If that is at least the time since the watch began, less 250 ms, the turn came first, however long the question took. That holds at once for a quiet actor or a prompt answer.
Otherwise the client has the host look back, now on a warm connection. After three late answers the link itself is slow, and five more questions look 250 ms further back.
No client can tell how a round trip divides. So a watch starts within 250 ms of its call, either way, or it fails. Only a client that stays over 500 ms from a busy actor always does.

**A shard notes the turns that took over 50 ms** from their beginning to their commit. For each of six classes of length it has the latest 128 one by one, and earlier ones in spans of 100 ms, which err on the late side. A prompt turn costs one comparison.

An earlier host's turn is dated by that host's clock, but no later than the fence. That date only decides whether the client asks again. A look back across a failover is still refused.

| Option, not kept | Why not |
| --- | --- |
| The time of the commit in the history | It is not known when the row is made |
| Only spans | One slow actor would make its shard's other turns look late, and their watches start early |
| Look further back by the quickest of three trips, which we built first | It never fails, and skipped nothing. But 33 of 300 starved watches began with a turn from before their process had started |
| Refuse whenever the answer is late | A far client could never watch a busy actor |
| Date an earlier host's turn at the fence | Every watch that began during a failover would fail |
