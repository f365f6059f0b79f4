# A proxy's limit on bodies stopped a Go client's messages

`proxy_refusal_sticks_in_a_go_client`.

**Who found it.** One of our testers.

**How it showed.** Behind nginx with its default limit of 1 MiB, the Go client could never send a body of nearly that size. Later messages to those actors hung, and so did a few to others.

**The cause.** It sent everything as a batch, whose envelope passed the limit. It took the proxy's 413 for a failure of the node, and retried sound messages in the same batches as the refused ones.

**The fix.** After a proxy's 413 or 403, each message of the batch goes in one of half the size, and in the end alone and without an envelope. A 413 no longer counts against the node. Python and TypeScript split such a batch already.

**Test.** `TestBugProxyRefusalSticksInAGoClient`.

**Cost.** A message that the proxy refuses even alone stays in doubt, since the answer is no node's, and holds up its own actor until it is forgotten. It is tried every 4 to 8 s.
