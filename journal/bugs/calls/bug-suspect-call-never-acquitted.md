# One kill kept a sound call from ever being made

`suspect_call_never_acquitted`

**How it showed.** A provider needed a session that `Setup` opens only in a node. A call that was under way at a kill failed in the sandbox for good.

**Cause.** A suspect never ran in the node again, and the sandbox is not the node: it lacks what `Setup` leaves out, and is far from the rows.

**Fix.** A mere suspect that fails in the sandbox without a crash is at once tried in the node. So is one that overran while it mostly waited
for rows. Any other overrun may be a handler that eats memory, so that call gets the node only an hour after its last death. None of this applies to
code that is proven deadly, or to a call that is serving a term for three deaths.

**Tests.** `TestBugSuspectCallNeverAcquitted`, `TestWhatFailsOnlyInTheSandboxIsTriedInTheNode`.

**Cost.** A suspect that fails runs twice, so a failing service gets two attempts in a row, under one key. A deadly call that fails in the sandbox
before it reaches its bug can kill a third node, and then one after each [growing term](../handlers/bug-kills-bar-a-message.md). Not measured.

**Attacked.** The second run [let failing code kill nodes for ever](bug-failing-code-kills-for-ever.md), which is fixed.
