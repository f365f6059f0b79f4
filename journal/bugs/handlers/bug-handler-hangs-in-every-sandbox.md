# A handler that hangs in every sandbox cannot be told sound or deadly

`handler_hangs_in_every_sandbox`, open. It is what is left of [`two_kills_bar_a_handler`](bug-two-kills-bar-a-handler.md) and [`each_message_kills_one_node`](bug-each-message-kills-one-node.md).

**How it shows.** The handler waits for work that only a node starts.

- If it is sound, and one of its calls was running at two kills, its messages fail for 3 minutes. If that happens twice within an hour, they fail for an hour.
  Clients get 500. Mail and timers are tried again, and may be parked and then tried every 5 minutes. By reading, nothing is lost or applied twice.
- If it goes on to get its node killed, and each message has only one host that does not know of it, nothing contains it: 40 messages a minute apart cost 21 deaths in virtual time.
  By reading, the same holds where an inquest finds nothing for another reason: the call needs over 3 minutes to crash, or rows beyond the first 2 MiB, or is a provider's.

**Tests.** `TestBugKillsFailAHandlerThatHangsInEverySandbox` and `TestBugHandlerThatHangsInEverySandboxGoesOnKilling`, expected to fail.

**Why no rule mends both.** Take two handlers that wait for the same thing. One then returns, and the other sends its process SIGKILL. In a sandbox both wait for ever. If somebody kills the node whenever the first is running,
the two leave the same record. So a rule that bounds the deaths by the second must at some point keep the first out of the node, where alone it can work. All that is left to choose is after how many deaths, and for how long.

**Tried.** Judging by the growth of the sandbox failed. Giving the call 3 minutes to crash mended all but this. The two files above have the figures.

**Not taken.** To count the deaths of the handler, not of one call, would bound the second case. But a busy handler is running at every kill, so a few kills in an hour would fail a sound one that today loses 10 s to each.
To hold the other calls during a remand, and not fail them, would block their actors for minutes.

**To avoid it,** have the handler do without that work when `keelhaul.Sandboxed()`, or fail at once there. What fails there is tried in the node.

**Attacked.** It is less than the two bugs before it, but no other bug: their tests pass because their handlers end or crash in a sandbox, or are asked only after half an hour. The README now says so, and names the limits of an inquest.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
