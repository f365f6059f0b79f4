# A handler kills again when no node learns of its last death

`untold_death_repeats`. **Open.** It breaks P72, and in the first case P85. It gives no wrong answer, and loses no turn.

**Cause.** A handler is contained by evidence: a note of the calls that were running, Go's report of a crash, or a peer's warning. In these cases there is none. All were left by earlier fixes, and were shown only in tests without real processes.

| How it shows | Test | Left by |
| --- | --- | --- |
| A goroutine that has outlived its handler calls `os.Exit`. After 20 deaths the handler was still trusted, so a repeating timer kills until it is fixed. | `TestBugLateExitKillsForEver` | [`repeating_timer_kills`](../calls/bug-repeating-timer-kills.md) |
| Each node that a message kills loses power before it starts again. Six tries of one message cost 12 deaths on three nodes. | `TestBugUntoldDeathRepeats` | [`power_cut_forgets_warning`](bug-power-cut-forgets-warning.md) |
| Two hosts of five are cut off before their slow, fatal calls overrun. Further messages killed two more. | `TestBugUntoldHangRepeats` | [`cut_loses_news_of_a_hang`](../calls/bug-cut-loses-news-of-a-hang.md) |

Evidence also runs out. A handler that has been clean for an hour is trusted again, so one that crashes seldom kills seldom, but more than once. That has no test of its own.

**Three attempts.** One was built for each case. Each made its test pass, by suspecting code on evidence that sound code leaves too. None was kept.

| Built | What it mended | How it failed |
| --- | --- | --- |
| After an unclean end with no report and no call running, the calls that had returned are suspects. | `TestBugLateExitKillsForEver` passed, in one run. | A node is killed twice, each time after ten idle minutes. Then a sound handler that [hangs in a sandbox](bug-handler-hangs-in-every-sandbox.md) failed 3 messages of 30, over 14 s. Without the change it failed none. `TestCallsThatHadReturnedAreSuspectOnlyAfterACrashOutsideAnyCall` failed too. |
| Before a process first runs a piece of code, it syncs that to a file, which an orderly end empties. If the mapped file is blank at the next start, all the code listed counts as running at a death. | `TestBugUntoldDeathRepeats` passed 3 times of 3, with one synced file for each piece of code and none for each call. | The same 3 messages of 30 failed after two losses of power, played by deleting the mapped file. It also adds a file to the folder, and a handler's first call waits for the disk. |
| Code is a suspect once it hangs in one process, where now it takes two. | `TestBugUntoldHangRepeats` passed 3 times of 3. | One slow call sends all calls of its code to the sandbox at the node's peers. `TestACallIsASuspectElsewhereWhileItHangs` failed. Nor does it keep P72 in general: by reading, three hosts that begin such calls behind cuts still die. |

The tests of `internal/quarantine` ran with each. Of `test/poison`, only the two above did. The second attempt broke no test that ran, and is the one to take up once sound handlers cannot hang in a sandbox.

**What no fix can do.** In the first case the folder is the same as after SIGKILL of an idle node that had run the same calls. So whatever rule reads only the folder and contains the one also isolates the other.
To tell them apart takes a parent process that records the exit status, which was not built. In the third, the others receive the same as if the hosts behind the cut had begun no call, unless each call is announced before it begins.

[Keeping a sandbox's crashes in the history](bug-late-panic-beside-busy-handlers-kills-for-ever.md) does not help here, since nothing makes the handler a suspect.

**Meanwhile.** Never call `os.Exit` or `log.Fatal` in an actor's code. Restart a node that has died, and not its machine. Stop the message's sender, and deploy a fix.
