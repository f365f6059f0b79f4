# Slow reads of binary states can all overdraw the workspace at once

`slow_views_outgrow_memory`. **Open.** It is what [`binary_views_outgrow_memory`](bug-binary-views-outgrow-memory.md) left. It breaks P82, and gives no wrong answer.

**How it shows.** In `TestBugSlowViewsOutgrowMemory` a host has seen one small view of a type. Then come 40 reads whose JSON is 2 MiB and takes a second to make. All 40 make it at once, which by the host's
own reckoning needs 320 MiB of a workspace of 64. The test counts the views; no node's resident memory was measured.

**Cause.** A view's size is known only once it is made. A read waits at most 250 ms for the few ahead of it, and then goes by the earlier, small views.

**Why it is not fixed.** With a longer wait, a few views that hang would hold up all reads of their type, which P24 and P71 forbid. Until it ends, a slow view looks like one that hangs. Nothing else was tried.

**Meanwhile.** Keep a binary state's `MarshalJSON` fast, or raise `--memory`.
