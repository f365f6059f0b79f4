# A crowd keeps a watch on a full node

`crowd_keeps_a_watch_on_a_full_node`. **Open.** It breaks P59 and P78. Nothing is lost.

**Who found it.** One of our testers, who attacked [the limit on hanging up](bug-refused-watches-stop-a-clients-sends.md).

**How it shows.** A full node is refusing 600 watches of another program. A lone watch that reaches it through a balancer gets nothing in 20 s, though two nodes are empty.

**The cause.** The node ends only two refused connections a second, and all clients share those.

**What was tried.** To end them all stopped clients' sends. So did [ending those on which one watch is refused twice](bug-refused-watches-of-one-actor-stop-sends.md). A limit for each token or address is untried.

**Test.** [The tester's script](../../../test/bugs/real/crowd_keeps_a_watch_on_a_full_node/run.py), which is expected to fail, and depends on real time.
Its crowd used to raise exceptions when the nodes were stopped at the end, so `make bugs` reported "failed for another reason" although the bug had shown. The crowd now connects again instead.
