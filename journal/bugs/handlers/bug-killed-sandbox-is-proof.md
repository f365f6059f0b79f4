# A kill of a sandbox counted as proof against the code in it

`killed_sandbox_is_proof`

**How it showed.** By reading, and then in `TestBugKilledSandboxIsProof`. A sound handler that works only in a node was a suspect, and its sandbox got SIGKILL. From then on, for an hour, it ran only in the sandbox, and its failures there were final.

**Cause.** Any end of a shared child that the pool had not asked for was proof against code that had been alone in it.

**Fix.** SIGKILL proves nothing. It only begins a new probation, during which a failure in the sandbox is tried in the node.
Code whose sandbox keeps being killed, as by the kernel for memory, so stays out of the node (`TestCodeStaysInASandboxThatKeepsBeingKilled`). Both tests use children in memory; no real process was killed.

**Cost.** Peers are not told of such a kill. Code that fails, and also leaves a goroutine that only the kernel stops, is tried in the node.

**Attacked** with real processes, which showed that [two kills during one call](../calls/bug-kills-fail-a-sound-call.md) still failed it. That is fixed.
