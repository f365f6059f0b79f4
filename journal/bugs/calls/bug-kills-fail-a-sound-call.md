# Kills of sandboxes, or a restart after old crashes, failed a sound call

`kills_fail_a_sound_call`

**How it showed.** A client got a 500, or mail was parked. On three real nodes whose children got SIGKILL every 1.2 s, a sound timer that takes 1.5 s was parked after three kills.

**Two kills.** A call whose shared child dies is repeated in one of its own. If that was killed too, the call counted as having crashed it. The kernel's kill of a call that eats
memory looks the same, and such a call must not be repeated for ever.

Now it is repeated with an idle child beside it. It has crashed only if its own child is killed four more times in a row while the idle one is spared. Whoever kills all
children costs it only time. Whoever picks out its child six times in a row, each time while it runs, does just what the kernel would, and nothing can tell them apart.

**A restart.** Two crashes of any age put code on probation when a node reads its history, and [its failures in the sandbox were then final](bug-failing-code-kills-for-ever.md).
So a bystander that works only in a node failed for 10 s after each restart.

Now, if the crashes are over an hour old and the code was never proven deadly, the node waits a second to see whether the sandbox crashes, and otherwise tries the call itself.
We first left that wait out. A daily timer that fails and leaves a deadly goroutine then killed 7 nodes, where `TestBugFailingCodeKillsForEver` allows 2.

**Tests.** `TestBugTwoKillsOfSandboxesFailASoundCall`, `TestKillsOfAllSandboxesCostASoundCallOnlyTime`, `TestBugRestartFailsABystanderOfOldCrashes` and `TestACallWhoseSandboxIsAlwaysKilledHasCrashed`.

**On real nodes,** one run each. The sound timer came through 45 kills in 30 s, and was applied once. A handler that sends itself SIGKILL cost two deaths and was parked;
five clients' messages to a second such handler cost two more, and got 500. It was the same for one that kills a node, and in a sandbox passes the limit of 256 MiB.
The kernel's own kill for memory was not provoked.

**Cost.** A call that the kernel kills runs six times where it ran twice, and takes a second longer besides. While all children keep being killed, the call's actor waits.

**Attacked,** in virtual time, by someone else. The fix had brought two bugs, which are fixed.

- Each repeat started its idle child before it waited for its place. Fifty calls that the kernel kills had 54 children at once, on a machine that is short of memory.
  Now there are at most two idle ones (`TestBugKilledCallsStartAChildEach`).
- A daily timer that fails, and whose goroutine crashes after 1.5 s, killed seven nodes. Its sandbox crashed a second before the node did, but the node spent that second on testing
  whether sandboxes end by themselves. It now tests that first, and so saves the proof in time: three deaths at most (`TestBugSlowGoroutineKillsANodeADay`).
  If other code shared that sandbox there is no proof, and only [the growing terms](bug-repeating-timer-kills.md) hold it off.

From reading: a call is repeated without end only while the idle child is killed too, which a handler can cause only by killing other processes.

Those two fixes were read by a third person, and not run against anything new. The idle children's places and the repeats' cannot wait for each other in a circle.
`Settles` now waits for the test of an idle child, and [at first could not be cancelled meanwhile](bug-settles-outlasts-its-caller.md). Where children do end by themselves, failing calls take that test one by one, for up to a second each, as crashed calls did already.
