# An unmarshaler that hangs can still end a node

`hanging_unmarshaler_ends_a_node`. **Open.**

**Who found it.** It is what [an earlier fix](bug-vast-number-inside-a-text.md) has left.

**How it shows.** Clients' bodies make an unmarshaler loop, until it has every processor and the node exits. That takes a node with one processor, or with no sandbox, or several such handlers [while the sandbox starts](bug-bodies-wait-for-a-sandbox-to-start.md). Nothing is lost, and the node comes back with that code under suspicion.

**The cause.** Go cannot stop a goroutine, and nothing shows beforehand that a body will loop.

**Why it is not fixed.** With one processor every sound body would have to be read in the sandbox first. With no sandbox, sound bodies would be refused for good once the places were held. Both trade plain use for a rare bug. This is argued, and nothing was built.

**The way out.** Give nodes two processors or more and a sandbox, and have unmarshalers refuse what they would loop on.

**Test.** `TestBugHangingUnmarshalerEndsANode` is expected to fail.
