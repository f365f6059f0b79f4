# A message that is deadly only in a node kills three times

`deadly_only_in_a_node`. **Open.** It breaks P72. It gives no wrong answer, and loses no turn.

**Who found it.** We did, in fixing [`sandbox_refusal_is_final`](bug-sandbox-refusal-is-final.md). Before that fix such a message was refused or applied wrongly by the sandbox, which was worse.

**How it shows.** A handler returns early in a sandbox, for lack of data. In a node it gets further, and calls `os.Exit` or is killed for its memory. It passes each rehearsal, and kills three nodes before it is held.
It kills again after 10 s, after 80 s, and then every 11 minutes, and is parked once it has been held for 2 minutes. Each new message of the kind does the same.
By reading, a burst of messages that loop for ever only in a node stops it again after each restart. A crash that Go reports on the call's own stack is contained as promised.

**Why no rule mends it.** The record is the same as that of a sound message which was running at two kills: two deaths with no report, and a rehearsal that passes. The sound one must run in the node (P73), so the other does too.
A parent process that recorded the node's exit status would tell `os.Exit` from a kill, though not the kernel's kill for memory. It was not built.

**Test.** `TestBugDeadlyOnlyInANode`, expected to fail.

**To avoid it,** load in the sandbox whatever the handlers read.

**Since closed,** with its tests, when [workers replaced the quarantine](../../decisions/530-go-in-workers-after-a-crash.md).
