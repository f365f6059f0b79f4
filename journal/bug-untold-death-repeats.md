# A handler kills again when no node learns of its last death

`untold_death_repeats`. **Open.** It breaks P72, and in the first case P85. It gives no wrong answer, and loses no turn.

**Cause.** A handler is contained by evidence: a note of the calls that were running, Go's report of a crash, or a peer's warning. In these cases there is none. All were left by earlier fixes, and were shown only in tests without real processes.

| How it shows | Test | Left by |
| --- | --- | --- |
| A goroutine that has outlived its handler calls `os.Exit`. After 20 deaths the handler was still trusted, so a repeating timer kills until it is fixed. | `TestBugLateExitKillsForEver` | [`repeating_timer_kills`](bug-repeating-timer-kills.md) |
| Each node that a message kills loses power before it starts again. Six tries of one message cost 12 deaths on three nodes. | `TestBugUntoldDeathRepeats` | [`power_cut_forgets_warning`](bug-power-cut-forgets-warning.md) |
| Two hosts of five are cut off before their slow, fatal calls overrun. Further messages killed two more. | `TestBugUntoldHangRepeats` | [`cut_loses_news_of_a_hang`](bug-cut-loses-news-of-a-hang.md) |

Evidence also runs out. A handler that has been clean for an hour is trusted again, so one that crashes seldom kills seldom, but more than once. That has no test of its own.

**Why it is not fixed.** None of these was built.

- The first looks just like SIGKILL. To suspect whatever had lately returned would put every busy handler into the sandbox after any two kills, where [sound ones can hang](bug-handler-hangs-in-every-sandbox.md).
- The second needs an fsync before every call.
- In the third the others cannot tell the cut from any other. Each call would have to be announced before it began.

**Meanwhile.** Never call `os.Exit` or `log.Fatal` in an actor's code. Restart a node that has died, and not its machine. Stop the message's sender, and deploy a fix.
