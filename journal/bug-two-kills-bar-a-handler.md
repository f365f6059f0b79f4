# Two kills from outside fail a sound handler for an hour

`two_kills_bar_a_handler`, open.

**How it showed.** In virtual time, in an attack on [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md). It was not tried on real nodes. A sound handler waits for work that only a node starts.
One of its calls is running at two kills, and then overruns in the sandbox. Half an hour later a new message to that handler still fails. The call need not have hung in either node.

**Cause.** That fix takes two deaths and an overrun for proof, and nothing that is proven is tried in the node. So the fix brought this bug: without it the test passes,
and only the call itself fails for an hour, and the handler's others for 10 s. By reading, nothing is lost or applied twice. Clients get 500, and mail and timers are parked and tried again every 5 minutes.

**Test.** `TestBugTwoKillsBarAHandler`, expected to fail.

**Why the fix stays.** Without it a deadly handler goes on killing nodes, which stops other actors too. This bug needs a handler that hangs in every sandbox, and two kills during one call. A handler that works in a sandbox loses only time.

**Tried, and failed: only growth is proof.** The parent sees the same of a call that waits as of one that is slowly eating memory. So we had the child say, when it is asked after an overrun, how far its heap and stacks had grown.
Over 8 MiB, or no answer, was proof after one death. Less was none after any number. The trials used real child processes with 4 s for a call; the deaths were put into the history by hand.
A starved child ran at nice 19 on one core beside a busy loop.

| The handler | Runs of the trial | Growth, MiB | Proven today | Proven in the trial |
|---|---|---|---|---|
| sound: waits | 4 | 0.1 | after two deaths | never |
| sound: holds 16 MiB and waits | 4 | 16 | after two deaths | **after one** |
| deadly: hoards, starved | 3 | 74 to 93 | after two deaths (by reading) | after one |
| deadly: recurses, starved | 2 | 32 | after two deaths (by reading) | after one |
| deadly: computes for 1.7 s and exits, starved | 3 | under 0.1 | after two deaths | **not after two** |
| deadly: waits 5 s, then hoards | 4 | 0.1 | after two deaths | **never** |
| deadly: leaks 1 MiB a second | 4 | 4 | after two deaths | **never** |

It mended the test of this bug, and `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild` passed twice, with 2 deaths of three nodes and 3 of five. But it let three kinds of deadly handler back into the node, which is the worse bug,
and `TestBugSlowSandboxProvesNothing` failed. No threshold helps: the handler that exits grows less than the one that waits. And a sound handler that holds memory was barred by a single kill. It was taken out.

**Left to try.** Until they are stopped, the sound handler and the one that waits before it hoards do the same, so nothing that is measured by then can tell them apart. The call could be left running in a child of its own
after its caller has been answered, to see whether it crashes. That needs a bound on such children, whose memory and processor time the node shares, and a rule for the handler's other calls meanwhile. It was not built.
