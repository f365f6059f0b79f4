# A change that was left to the next tick was acknowledged, and never made

**Found by** an independent tester: `next_tick_drops_a_change_of_state`.

**How it showed.** A handler added 900 cents in `process.nextTick`, or in the callback of a stream's `write`. It got 200, and 0 was stored.

**Cause.** A worker that takes turns never yields. It failed a turn that made a promise or a timer, but let ticks pass, since logging makes them.

**Fix.** During a step the library queues the ticks itself, and runs them as the handler returns. A tick that gets past that queue fails the turn. So now do callbacks of `node:crypto`, `node:zlib`, sockets and child processes, which were dropped likewise.

**Not chosen.** To fail every turn with a tick would break each program whose logger writes to a stream. And a stream that still waits for a dropped tick asks for no other, so its next callback would be lost unseen.

**Test.** `later.test.ts`.

**Cost.** A turn that began such work, and had it dropped, now fails.
