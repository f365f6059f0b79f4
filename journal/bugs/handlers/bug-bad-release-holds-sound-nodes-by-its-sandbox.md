# A bad release's sandbox holds the handler on sound nodes

`bad_release_holds_sound_nodes_by_its_sandbox`. **Open.** It breaks P96. Nothing is lost.

**Who found it.** One of our testers, who attacked [the fix for a bad canary](bug-bad-canary-holds-the-sound-nodes.md). That fix did not bring it.

**How it shows.** One node gets a release that writes a global map with no lock. A node that never ran it then answers every call of that handler with 503, until 10 s after the rollback, and afterwards takes a second for each. So do the mended nodes after a rolling fix.

**The cause.** By reading: deaths now say which executable they were of, but a sandbox's proofs do not. Each crash of the bad node's sandbox is a fresh proof, which begins the probation anew on its peers.

**What is left to try.** Give proofs an executable too, and ids that differ by it. We built no fix.

**Test.** The tester's script, which is expected to fail, and depends on real time.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
