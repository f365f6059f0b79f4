# The search after a lost tunnel overlooked a link that had just been mended one way

`lost_tunnel_hides_a_reversal`.

**Who found it.** A test, written after a reading of [the fix for far nodes](../replication/bug-far-pair-is-slow-to-replace-its-go-between.md). We have not shown it on real processes.

**How it showed.** Two nodes lost their only go-between within 3 s of one becoming able to dial the other. They stayed apart for 6 s, or for 14 s if they were 250 ms from each other. Nothing was lost.

**The cause.** To save time, that search did not first try whether the peer could dial instead. Only the next did, once this one had found nobody.

**The fix.** It tries that beside the search, which ends if it works. The two cases now take 2.2 and 3.2 s.

**Test.** `TestBugLostTunnelHidesAReversal`.

**Cost.** One more dial, and one request to dial, after each lost tunnel.
