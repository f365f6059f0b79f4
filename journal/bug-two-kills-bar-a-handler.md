# Two kills from outside fail a sound handler for an hour

`two_kills_bar_a_handler`, open.

**How it showed.** In virtual time, in an attack on [the fix for slow sandboxes](bug-slow-sandbox-proves-nothing.md). It was not tried on real nodes. A sound handler waits for work that only a node starts.
One of its calls is running at two kills, and then overruns in the sandbox. Half an hour later a new message to that handler still fails. The call need not have hung in either node.

**Cause.** That fix takes two deaths and an overrun for proof, and nothing that is proven is tried in the node. So the fix brought this bug: without it the test passes,
and only the call itself fails for an hour, and the handler's others for 10 s. By reading, nothing is lost or applied twice. Clients get 500, and mail and timers are parked and tried again every 5 minutes.

**Test.** `TestBugTwoKillsBarAHandler`, expected to fail.

**Why the fix stays.** Without it a deadly handler goes on killing nodes, which stops other actors too. This bug needs a handler that hangs in every sandbox, and two kills during one call. A handler that works in a sandbox loses only time.

**Left to try.** No fix was built. The parent sees the same of a call that waits as of one that is slowly eating memory. The child could report, when it is asked after an overrun, how far its heap and stacks have grown.
If only growth were proof, waiting would be harmless, and one death would be enough, which would also mend [`each_message_kills_one_node`](bug-each-message-kills-one-node.md). It needs trials on starved processors, where growth is slow.
