# A provider that died of a slow answer killed nodes for ever

`fatal_provider_of_slow_service_kills_for_ever`. Fixed in part, and still open. It came with [rehearsals](../handlers/bug-sandbox-refusal-is-final.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A service answered after 4 s with a page on which its provider calls `log.Fatal`. With two new calls a second there were 43 deaths in 120 s, at an even pace.

**The cause.** Only calls that have died twice get a rehearsal that reaches the service, and the others waited 3 s for it. Nothing came of that rehearsal until one call had crashed a sandbox of its own, which takes an answer for each round of repeats.
By then the others had killed the node, and the sandbox with it.

**The fix.** In `internal/quarantine/providers.go`:

- The first crash of a sandbox that ran only one provider names it. The first two providers on a node that get a full rehearsal have sandboxes of their own. ([At first all had](../handlers/bug-each-provider-starts-a-sandbox-after-a-kill.md).) That is told to the peers at once: for 3 minutes every node rehearses all its calls in full, and within that time comes the proof. The crash is ahead of the node's however slow the service is.
- The other calls wait for as long as a full rehearsal is under way on their node, up to the end of the probation.

**Test.** `TestBugFatalProviderOfSlowServiceKillsForEver`, and `TestASoundProviderWaitsForItsRehearsalNoLongerThanItsProbation` for the other side.

**Cost.** If one call of a sound provider has met two kills, its other calls on that node wait for the service's answer, at most 10 s and no longer 3. There may be two more child processes. No format has changed.

**What is left.** A call must still die twice before any rehearsal reaches the service, and every node that has a call under way by then dies of it. So such a provider can kill each node two or three times: the case above now has 6 or 7 deaths, all in its first 22 s, where 379c13b had 4. That is the price of [keeping sandboxes from services](bug-rehearsal-reaches-a-service.md) after kills.

A fatal provider that comes after those two, and shares its sandbox with another, is not named by the first crash. That crash is now [kept in the history](../handlers/bug-late-panic-beside-busy-handlers-kills-for-ever.md), so the next host divides them, and a later crash names it (`TestBugFatalProviderHidesInASharedSandbox`).

The script at first failed only on seven deaths or more, and so passed whenever there were six, as in three runs of three. It now fails on more deaths than there are nodes.
Fewer would take a full rehearsal after a call's first death. A node cannot tell `log.Fatal` from a kill, so every kill would then send a sandbox's request to the service, which may be wrong. We do not risk that to save a restart.
We built it to be sure: the script had 4 deaths, still more than there are nodes, and in `TestKillsLetNoSandboxReachAService` one kill sent a sandbox's request to the service.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
