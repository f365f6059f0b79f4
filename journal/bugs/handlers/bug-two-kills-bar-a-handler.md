# Two kills from outside fail a sound handler for an hour

`two_kills_bar_a_handler`. The hour is now 3 minutes; [what is left](bug-handler-hangs-in-every-sandbox.md) is open.

**How it showed.** In virtual time, in an attack on [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md). A sound handler waits for work that only a node starts.
One of its calls is running at two kills, and then overruns in the sandbox. Half an hour later a new message to that handler still fails. The call need not have hung in either node.

**Cause.** That fix takes two deaths and an overrun for proof, and nothing that is proven is tried in the node. So the fix brought this bug: without it the test passes,
and only the call itself fails for an hour, and the handler's others for 10 s. By reading, nothing is lost or applied twice. Clients get 500, and mail and timers are parked and tried again every 5 minutes.

**Test.** `TestBugTwoKillsBarAHandler`, `TestARemandReachesPeersAndLapsesThere`, `TestWhatKillsOnlyANodeIsContainedTheSecondTime`.

**Fix.** Two deaths and an overrun only *remand* the code: it stays out of the node for 3 minutes. Meanwhile the call has [an inquest](bug-each-message-kills-one-node.md), and a crash there is proof.
If the code comes back, and within the hour a call overruns that was running at two further deaths, that is proof as before. Otherwise code that is deadly only in a node would kill two nodes every 3 minutes.

A remand is in the history as a proof that is dated 57 minutes back. So it is saved and told to peers, lapses by itself, and keeps the code out of a node of any release. No field changes its meaning, and no version is raised.
An earlier release still goes by its own rule, and bars the code for the hour if the call overruns in its sandbox.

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

**Attacked,** by someone else, in virtual time, and broken twice. The test of this bug is unchanged but for its tag. The run on real nodes above was made before these repairs.

- The remand was first written as an unproven death that names no call. That was a new meaning under a sealed version: given such a history, the code of 9946fe3 ran the handler in the node after 19 s, where it used to be sent a proof.
  Given the present form, it does after 199 s. `TestBugEarlierReleasesIgnoreARemand`
- If the remanding node's clock was 20 s behind those that dated the kills, the call's next try counted the same two again, and the hour was back. That proof now also needs four deaths of the code within two hours. `TestBugASlowClockCountsKillsTwice`

A record that is dated back is the first that a full history drops. So after more than 32 deaths in an hour, or deaths with some 4,000 calls in all, two deaths and an overrun are proof as before (`TestWhatKillsOnlyANodeIsContainedInACrowdedHistory`).
By reading, a peer whose clock is behind keeps a remand for that much longer, and one that is over 3 minutes ahead does not keep it.

**Attacked again,** by a third person, in virtual time, and broken twice. A proof counts at any age in two places, and so did a remand once it was written as one. Both now leave out a remand that has lapsed.

- Two days after the kills, a restart still put the handler on probation, and failed its calls for 15 s. `TestBugAnOldRemandFailsCallsAtEachRestart`
- If it had also been a bystander at two crashes, a call that failed in the sandbox during such a probation was not tried in the node. `TestBugAnOldRemandCountsAsProof`

The cost is that what is deadly only in a node gets no probation from an old remand. An earlier release still takes one for an old proof.
The rest held, before these two changes, in random histories with the deaths dated up to 2 minutes off. In 300, two or three kills kept a sound handler out for under 6 minutes. In 300 others, one that kills only a node caused at most 4 deaths in 55 minutes.

**Attacked, by reading** those two changes and their tests, by a fourth person, and not broken. A remand that still lasts keeps its force in both places: `blamesSandbox` asks `proven` before `longPast`, and a true proof has another id.
What has crashed nodes twice, and only overruns in a sandbox, can now be tried in the node during the probation after a restart. Before, it was tried there as soon as those 10 s had passed.
The cost above also falls on providers, and on code that needs over 3 minutes to crash. And a node that heard of the kills at the time, and has not restarted, still begins one probation at the handler's next call, however late that is, as after any two kills.
