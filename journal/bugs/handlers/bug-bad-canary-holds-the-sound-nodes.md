# A bad canary had its handler held on the sound nodes

`bad_canary_holds_the_sound_nodes`. Fixed.

**Who found it.** One of our testers.

**How it showed.** One node got a release that crashes a node and no sandbox, died four times, and was rolled back. The other two, which had never run it, went on answering 503 for that handler.

**The cause.** Peers learn of a death by the handler's name, and took it for their own program's. The rollback did not restart them.

**The fix.** A death says which executable it was of, and a node holds nothing for those of others alone. [The other bug with this cause](../values/bug-fix-on-a-dead-node-keeps-its-hold.md) has the details, the measurements and the cost.

**Test.** `TestBugBadCanaryHoldsTheSoundNodes`. The tester's script now holds.

**What is as before.** A sandbox's proofs name no executable. So the sound nodes still rehearse the handler, and by the code they hold it for 10 s after the canary's sandbox has shown a crash that is no one call's. That is renewed for as long as the canary runs, and [is open](bug-bad-release-holds-sound-nodes-by-its-sandbox.md).
