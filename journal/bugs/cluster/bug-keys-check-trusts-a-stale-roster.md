# `keys check` took the list of nodes from one that was cut off

`keys_check_trusts_a_stale_roster`.

**Who found it.** One of our testers.

**How it showed.** By reading, and then in a test. A node in a minority has not heard of the newest members, so `keys check` could pass, and `keys rotate` go on, without them. Two steps later they cannot talk to the others.

**The cause.** Each node spoke for its own keys, but any node was trusted to list them.

**The fix.** Both commands fail if the node that lists them is not with a majority. `keys check` still prints what it learned.

**Test.** `TestBugKeysCheckTrustsAStaleRoster`.

**Cost.** While no node has a majority, a rotation needs `--unchecked`.
