# With no sandbox, three kills barred a sound message for an hour

`kills_bar_a_message`

**How it showed.** In a program without `Node.Isolate`, a message that was running at three kills failed unrun for an hour.

**Cause.** With no sandbox, `os.Exit` and the kernel's kill for memory look just like a kill from outside. So the node must either hold such a message back, or let a deadly one kill for ever.

**Fix.** The third death bars it for 10 s, which is less than it takes to park it. Each further one bars it eight times as long, up to a month.

**Test.** `TestWithoutASandboxKillsHoldACallUpOnlyBriefly`.

**Cost.** With no sandbox, a deadly message can kill seven times in its first two hours, and three more times in its first month, where it could kill three times each hour.
A sound one that is running at six kills waits longer than it did.

**Attacked.** `TestWithASandboxThatEndsKillsHoldACallUpOnlyBriefly` shows the same 10 s for a program whose sandbox ends by itself. The longer terms are [open](bug-four-kills-bar-a-message.md).
