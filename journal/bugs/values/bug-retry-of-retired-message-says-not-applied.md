# The retry of an applied message got 404 after a release

`retry_of_retired_message_says_not_applied`.

**Who found it.** One of our testers.

**How it showed.** A release removed one message and made another internal. Retries of ids that had been applied got 404 and 403, and `keelhaul send` exited 1.

**The cause.** The gateway answered from its own list of messages, before any host had looked for the id. So did a node that was opening, and a host that lacked the whole type.

**The fix.** Such a send goes to the host as a request for its first answer, which reads the committed receipt and runs none of the program's code. It gets 404 or 403 only if
the id has had no turn with that message and body. A token's roles and types are still checked first.

It is a new kind of request, and not a flag on a send, because a host of an earlier release would skip a flag and apply an internal message. To an unknown
kind it answers 503. So nothing has to be held back until the cluster's version rises.

**Test.** `TestBugRetryOfRetiredMessage` retries through every node, alone and in batches, at each step of an upgrade.

**Cost.** A misspelt message or type costs a read at its host. It [gets 429](../clients/bug-misspelt-message-blocks-its-actor.md) in place of 404 while that host is out of reach, or runs a release of Keelhaul from before this fix.
