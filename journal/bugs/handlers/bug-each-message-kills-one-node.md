# A deadly handler is not contained while each message kills only one node

`each_message_kills_one_node`. Fixed for handlers that crash a sandbox within 3 minutes; [what is left](bug-handler-hangs-in-every-sandbox.md) is open.

**How it showed.** It is what [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md) left. In virtual time, 40 messages a minute apart cost 21 deaths, with that fix or without it.
Each message keeps within its own bound, but [the handler should stay out of the node](../../../docs/actors.md) for an hour once it has crashed.

**Cause.** A kill for memory looks like one from outside. If the next host already knows of it, the message runs in a sandbox, and on starved processors it is stopped there before it can crash.
One death and an overrun are no proof, so the handler has only a probation of 10 s.

**Fix.** The call fails as before, and then has an *inquest* (`internal/quarantine/inquest.go`): it is made once more in a child of its own, for up to 3 minutes. Nobody waits for it, and its output is dropped.
A crash there is proof, and so are the repeated kills that count as one elsewhere. It parks nothing by itself.

- The call is made again, not left running, because the shared child may have run other code, and a crash there would not say whose it was.
- Its actor moves on, so the call gets a copy of the first 2 MiB of rows. If it asks for others, the inquest ends with no finding.
- A node holds one inquest at a time, and a call has one for each death. Up to eight calls of a handler wait, since bystanders overrun too. Once one has used up its 3 minutes, the rest are dropped.
- A provider has none. The service would see an attempt that nobody waits for, beyond the limit on its concurrency.

**Test.** `TestBugEachMessageKillsOneNode`, and those in `inquest_test.go`. On one real node, a handler that exits at once in the node and after 8 s in a sandbox got three messages, some 20 s apart:
3 deaths before, and 1 now. One run each.

**Cost.** One more child, for up to 3 minutes after a death, or longer if inquests queue. It may take a processor and as much memory as any sandbox. Further messages can still kill until it has crashed.

**Tried before, and failed.** To go by one death would make [`two_kills_bar_a_handler`](bug-two-kills-bar-a-handler.md) follow from any single kill. So we took one death for proof only if the sandbox had grown by 8 MiB; that file has the figures.
In real, starved children this caught a hoard (3 runs of 3) and a runaway recursion (2 of 2). But a sound handler that holds 16 MiB while it waits was then barred by one kill (2 of 2).
And the test still counted 21 deaths, since its handler, like a real one that waits before it hoards, has not grown when it is stopped. It was taken out.

**On starved processors** `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild` passed 4 runs of 4 with all its nodes on one core, and 4 of 4 on two, with 2 or 3 deaths.
On one core its overflow case took 69 to 91 s, and 72 to 81 s without the fix.

**Attacked,** by someone else, in virtual time, and broken twice. The test of this bug is unchanged but for its tag. The runs on real nodes above were made before these repairs.

- A program whose set-up ended every sandbox after 20 s had a sound handler barred for an hour by a single kill. A crash now counts only if an idle child then lasts as long, and an eighth more.
  That about doubles the time to a proof, in which further messages can kill, and can take it past the end of a remand. A sandbox that ends at random times can still convict. `TestBugASandboxThatEndsByItselfConvicts`
- The queue had a limit only for each handler: calls of twelve held 192 MiB of rows, outside every budget. None is now taken while 16 MiB wait; it can have its inquest at a later try. `TestBugQueuedInquestsOutgrowMemory`

By reading, an inquest has no way to commit, since only its error is kept, and `Close` does not wait for one. The tests' rig checks that no child outlives that.
