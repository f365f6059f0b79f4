# A watch kept an old pause as distance

`watch_keeps_an_old_pause_as_distance`. It came with [the fix for far clients](bug-far-client-never-connects.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A node paused and woke. Later a Python watch came back to it, and at its next pause needed 21 s to leave.

**The cause.** The first pause was measured as distance. The stream's prompt beginning corrected that, but the stream kept the time-out that it had been opened with. TypeScript did the same.

**The fix.** An answer's body gets its time-out from the corrected distance. And [one node's pause no longer counts](bug-python-keeps-to-a-slow-node.md) if another has answered meanwhile.

**Tests.** "a stream keeps no old pause as distance", in both.

**Cost.** None.
