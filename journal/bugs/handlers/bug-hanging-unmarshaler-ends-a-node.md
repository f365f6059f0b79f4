# An unmarshaler that hangs can still end a node

`hanging_unmarshaler_ends_a_node`. **Open.**

**Who found it.** It is what [an earlier fix](../values/bug-vast-number-inside-a-text.md) has left.

**How it shows.** Clients' bodies make an unmarshaler loop, until it has every processor and the node exits. That takes a node with one processor, or with no sandbox, or with two processors and two such handlers [while the sandbox starts](bug-bodies-wait-for-a-sandbox-to-start.md). Nothing is lost, and the node comes back with that code under suspicion.

**The cause.** Go cannot stop a goroutine, and nothing shows beforehand that a body will loop.

**Fixed in part.** While the sandbox started, each handler could hang one read without a place, so enough handlers ended a node of any size. Those reads now leave one processor over, if there are three or more.
`TestBugBodiesEndANodeWhileItsSandboxStarts` shows it. The cost is that once they all hang, other handlers' bodies wait for the sandbox.

**Tried, and not kept.**

- Leaving one over on two processors too. That keeps the promise of `docs/actors.md`. But then one hanging read stops every other handler's bodies until the sandbox has started, which took 18 s in `TestBugBodiesWaitForASandboxToStart`.
  That needs one bad body where this bug needs two, for two handlers.
- No place at all on one processor. That case of the test passes, but every sound body is then read in the sandbox first, and waits for the program to start after each 10 s without one.

With no sandbox, sound bodies would have to be refused for good once the places were held. That was not built.

**The way out.** Give nodes three processors or more and a sandbox, and have unmarshalers refuse what they would loop on.

**Test.** `TestBugHangingUnmarshalerEndsANode` and `TestBugHangingUnmarshalersEndANodeOfTwoProcessors` are expected to fail.
