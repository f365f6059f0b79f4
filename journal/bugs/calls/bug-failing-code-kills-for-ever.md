# Code that failed, and crashed a moment later, killed nodes for ever

`failing_code_kills_for_ever`

**How it showed.** A handler started a goroutine that panicked 100 ms later, and failed itself. On three real nodes, 57 such messages in a minute cost 57 deaths.

**Cause.** It came with the fix of [suspect_call_never_acquitted](bug-suspect-call-never-acquitted.md): a suspect that fails in the sandbox is at once tried in the node.
The node then died together with its sandbox, before it could take that crash as proof. Each message was a new call, so none came to three deaths.

**Fix.** Code that was running at two crashes which Go reported is not tried in the node while its [probation or its term](bug-repeating-timer-kills.md) lasts. Kills do not count.

**Tests.** `TestBugFailingCodeKillsForEver`, and `TestABystanderOfTwoCrashesReturnsToTheNode`. On the real nodes 58 messages now cost two deaths (one run).

**Cost.** Sound code that works only in a node, and was busy at two such crashes, fails for that long: 10 s at first, and longer while the culprit goes on crashing a sandbox that they share, or the node.

**Attacked.** Its row in `make sabotage` was run, and its test catches it. The cost came back at each restart, however old the two crashes were; [now only for an hour](bug-kills-fail-a-sound-call.md).
