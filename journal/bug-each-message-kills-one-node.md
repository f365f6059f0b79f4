# A deadly handler is not contained while each message kills only one node

`each_message_kills_one_node`, open.

**How it showed.** It is what [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md) left. In virtual time, 40 messages a minute apart cost 21 deaths, with that fix or without it. It was not tried on real nodes.
Each message keeps within its own bound, but [the handler should stay out of the node](../docs/actors.md) for an hour once it has crashed.

**Cause.** A kill for memory looks like one from outside. If the next host already knows of it, the message runs in a sandbox, and on starved processors it is stopped there before it can crash.
One death and an overrun are no proof, so the handler has only a probation of 10 s.

**Test.** `TestBugEachMessageKillsOneNode`, expected to fail.

**Tried, and failed.** To go by one death would make [`two_kills_bar_a_handler`](bug-two-kills-bar-a-handler.md) follow from any single kill. So we took one death for proof only if the sandbox had grown by 8 MiB; that file has the figures.
In real, starved children this caught a hoard (3 runs of 3) and a runaway recursion (2 of 2). But a sound handler that holds 16 MiB while it waits was then barred by one kill (2 of 2).
And the test still counted 21 deaths, since its handler, like a real one that waits before it hoards, has not grown when it is stopped. It was taken out.

**Left to try.** Growth as a further proof beside that of two deaths, with a higher threshold, and only in a child that ran no other code. It would narrow this bug, and widen the other a little. The other file has an idea for both.
