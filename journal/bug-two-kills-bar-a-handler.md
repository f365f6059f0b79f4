# Two kills from outside fail a sound handler for an hour

`two_kills_bar_a_handler`. The hour is now 3 minutes; [what is left](bug-handler-hangs-in-every-sandbox.md) is open.

**How it showed.** In virtual time, in an attack on [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md). A sound handler waits for work that only a node starts.
One of its calls is running at two kills, and then overruns in the sandbox. Half an hour later a new message to that handler still fails. The call need not have hung in either node.

**Cause.** That fix takes two deaths and an overrun for proof, and nothing that is proven is tried in the node. So the fix brought this bug: without it the test passes,
and only the call itself fails for an hour, and the handler's others for 10 s. By reading, nothing is lost or applied twice. Clients get 500, and mail and timers are parked and tried again every 5 minutes.

**Test.** `TestBugTwoKillsBarAHandler`, `TestARemandReachesPeersAndLapsesThere`, `TestWhatKillsOnlyANodeIsContainedTheSecondTime`.

**Fix.** Two deaths and an overrun only *remand* the code: it stays out of the node for 3 minutes. Meanwhile the call has [an inquest](bug-each-message-kills-one-node.md), and a crash there is proof.
If the code comes back, and within the hour a call overruns that was running at two further deaths, that is proof as before. Otherwise code that is deadly only in a node would kill two nodes every 3 minutes.

A remand is in the history as a death that is not proven and names no call. So it is saved and told to peers as a proof is, lapses by itself, and needs no new field or message.
By reading, an earlier release takes it for a death at which that code ran, gives the code a probation, and goes by its own rule.

**On real nodes.** Of three, two were killed while they ran the same timer, whose handler blocks in a sandbox. A new timer was set every 10 s. Before, none had fired in its 10 s when the run ended after 250 s.
Now the first did between 180 and 190 s, and so did all after it. One run each.

**Cost.** Deadly code that no inquest convicts may kill twice as many nodes in an hour: four for two in that test. That is code which crashes only in a node, needs over 3 minutes, or is a provider.

**Tried before, and failed: only growth is proof.** The parent sees the same of a call that waits as of one that is slowly eating memory. So we had the child say, when it is asked after an overrun, how far its heap and stacks had grown.
Over 8 MiB, or no answer, was proof after one death. Less was none after any number. The trials used real child processes with 4 s for a call; the deaths were put into the history by hand.
A starved child ran at nice 19 on one core beside a busy loop.

| The handler | Runs of the trial | Growth, MiB | Proven at that time | Proven in the trial |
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
