# actortest passed a reply that a node refuses

`long_reply_passes`. A reply of over 1 MiB to another actor fails its turn on a node, and the question is parked. The limit was the host's alone, so a program's tests passed.

**Fix.** `actortest` fails the turn with the same error. It also refuses a test's own message of over 1 MiB, the other limit that only a node knew.

**Test.** `TestBugLongReplyPasses`.

**Cost.** None.
