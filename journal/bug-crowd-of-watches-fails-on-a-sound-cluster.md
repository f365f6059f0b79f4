# A crowd of watches failed on a sound cluster

`crowd_of_watches_fails_on_a_sound_cluster`

**Who found it.** One of our testers, in an attack on that fix.

**How it showed.** Of 2,000 watches without a position that a TypeScript client began together, about 900 failed, though three nodes had room for 3,072.

**The cause.** To [learn where a watch starts](bug-watch-skips-turns-behind-a-paused-node.md), each opened a real one at every node, and so took a place at each.

**The fix.** All three clients ask with `?peek=true`, which answers with the position, takes no place, and leaves its connection free. An earlier node ignores that, and answers as before.

**What is left.** So this is **still open**, and narrower. In the same case 74 of 2,000 still failed, with `fetch failed`, because each opens a connection to every node at once. A node with `--memory 512MiB` takes 1,920, and hangs up on the rest; with 2 GiB none failed. They fail with an error that says to watch from a position, and skip nothing.
We did not have them queue for fewer connections. One that waited behind questions about a stuck shard would begin late and skip turns unseen, which is worse than an error.

**Test.** `TestBugAskingWhereAWatchStartsTakesNoPlace`.

**Cost.** None.
