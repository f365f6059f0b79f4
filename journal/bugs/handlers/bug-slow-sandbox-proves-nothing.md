# A deadly handler returned to the node, because its sandbox was too slow to crash

`slow_sandbox_proves_nothing`

**How it showed.** On oversubscribed cores `TestRealFatalMessageUnderLoadGets500AndLeavesNoChild/overflow/5` once failed with "after 4 deaths: a send got 503". Its logs are lost, and 53 starved runs did not repeat it.
So **we have not shown that this was its cause.** The runs that logged did show that on such cores the culprit usually overruns in the sandbox, and is stopped before it can crash there.

**Cause.** Only a crash of the sandbox was proof. A message that got two or three hosts killed for their memory, and then overran, left its handler on probation for 10 s. After that the next such message killed again.

**Fix.** An overrun in the sandbox is proof too, if two nodes have died within the hour while they ran that very call, and it was not waiting for rows.

**Test.** `TestBugSlowSandboxProvesNothing`.

**Cost.** If two nodes are killed from outside while the same call hangs in them, its handler runs in the sandbox for an hour.

**Not taken.** To go by one death, or by two of different calls. A sound handler that waits for something which only a node starts looks the same, and after a kill all its messages would fail for an hour.
So on starved processors each new message can still kill a node, if it does so before its turn overruns and the node is restarted before a second host has tried it.
That is the bug [`each_message_kills_one_node`](bug-each-message-kills-one-node.md).

**Attacked,** by someone else. The cost is higher than it says above: the call need only be running at the kills, and a handler that hangs in a sandbox then [fails for that hour](bug-two-kills-bar-a-handler.md).

**Since then** that proof has become a remand of 3 minutes, in which the call is given time to crash. Those two files describe it.
