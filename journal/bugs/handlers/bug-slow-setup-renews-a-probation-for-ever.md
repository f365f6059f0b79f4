# A slow set-up renewed a sound handler's probation for ever

`slow_setup_renews_a_probation_for_ever`. Fixed. It came with [the longer wait for a sandbox](bug-slow-start-lets-a-handler-kill-for-ever.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** `Setup` took 14 s. After four kills, every send to a sound handler took 14 s, with no end.

**The cause.** A child was retired 10 s after a call had last asked for it, even if it was still starting. So each call waited for a new one.
And a probation is put off while its sandbox starts, which it now always did.

**The fix.** A child is idle only once it is ready and has no users. A probation is put off during one start, at most 20 s, and never again. Without that, calls that come over 10 s apart would still renew it.

**Test.** `TestBugSlowSetupRenewsAProbationForEver` and `TestRareCallsEndAProbationThoughTheSetUpIsSlow`. On real nodes the first send now waits for the set-up, and no later one does.

**Cost.** A child may live 10 s past its last call's end, and no longer past its beginning.
