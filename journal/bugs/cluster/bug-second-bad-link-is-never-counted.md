# A second link that dropped large packets was found late, or never

`second_bad_link_is_never_counted`.

**Who found it.** One of our testers.

**How it showed.** With [its tunnels mended](bug-tunnel-drops-large-packets.md), the same script still left two or three nodes behind after a minute.

**The cause.** A failed trial counts only if another peer passes in the same round. A round had the suspects and one other peer, so when that one was bad too, none passed and nothing was counted.

**The fix.** Beside suspects, a round also tries the peer that last passed.

**Test.** `TestBugSecondBadLinkIsNeverCounted`.

**Cost.** One more trial every 2 s, while a node has a suspect.
