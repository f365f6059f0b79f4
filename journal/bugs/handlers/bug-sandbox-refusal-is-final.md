# A refusal in a sandbox was saved as the message's turn

`sandbox_refusal_is_final`. Fixed.

**Who found it.** The outside tester, as finding 4. It was reproduced at 379c13b: after two kills, 35,286 of 56,600 acknowledged fees were refused for good.

**How it showed.** A handler refuses a fee for which it has no exchange rate. A background job loads the rates, and `Setup` leaves that out in a sandbox, as the documents demand.
Two kills that met the handler put all its calls in the sandbox for 10 s, where each was refused.

**The cause.** What a call returned in a sandbox stood as its turn, its read or its service's result. But a sandbox is not the node. Only a failure there was tried again in the node.

**The fix.** A sandbox only *rehearses* a call, to see whether it ends the process or hangs. If it does neither, the call runs in the node. The child's answer no longer has a place for
what the call returned, so there is no path by which that could be saved. Trying only refusals again would have left [a wrong success](bug-one-kill-saves-a-turn-without-the-nodes-data.md).

Code that used to be contained by living in the sandbox needed another answer (`internal/quarantine/holds.go`):

| The code | Before | Now |
| --- | --- | --- |
| Some of its messages crash a sandbox. | The others took their turns there for an hour. | They are rehearsed, and run in the node. |
| It crashes by two calls at once, or on a goroutine that it leaves behind. | Its messages were applied in the sandbox. | They are held until it has gone 10 s without such a crash. A rehearsal waits a second for the goroutine, and so can convict the one call. |
| It crashes only in a node, and Go reports that. | It was kept in the sandbox, and so was all that had run beside it. | The report's stack names the call (`report.go`). That call is parked, and its handler held after three such crashes in a row. Waiting for a second crash of the call cost three or four deaths on real processes. |
| It is a provider. | It made its request from the sandbox. | It is rehearsed only for a reason of its own, and at first with a cancelled context. |

We chose to hold such code, and not to run it alone in the node. Running alone cures only a race between its own calls, and nothing tells that from the other cases but a further death.

**Test.** `TestBugSandboxDecidesAnOutcome`, `TestBugSandboxDecidesAResult` and `TestBugSandboxDecidesARead` in `test/poison`, which fail at 379c13b. The holds have theirs in `internal/quarantine/bug_sandbox_refusal_is_final_test.go`.

**Cost.** A suspect call runs twice, and so does every call of a handler for an hour after it has crashed a sandbox. A handler with a race, or a goroutine that crashes, now stops until it is mended or the crashes end, where it used to go on.
A sound call that meets three kills while it runs in a node waits 10 s, and 80 s after a fourth: [`four_kills_bar_a_message`](bug-four-kills-bar-a-message.md) now also concerns programs with a sandbox.
The quarantine did not get smaller. No format has changed, and a node of an earlier release goes on saving its sandbox's turns until it is upgraded.

**What is left.** [`deadly_only_in_a_node`](bug-deadly-only-in-a-node.md) and [`rehearsal_reaches_a_service`](../calls/bug-rehearsal-reaches-a-service.md). A handler that ends its process in a sandbox for lack of data is taken for deadly, as before: its messages fail or are parked, and none is consumed.
