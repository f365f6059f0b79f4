# `keelhaul node` gave up in a failover

`node_command_gives_up_in_a_failover`. Fixed.

**Who found it.** An independent tester.

**How it showed.** It exited 3 at once while the directory changed its leader, despite `--timeout`.

**Cause.** Only reads were repeated.

**Fix.** `node` and `set` repeat their orders as reads do. A repeated removal takes "no member is named" for success only if the name was a member's before. Orders about parked messages and calls are not repeated: a repeat could not tell its own effect from another's.

**Test.** `TestAnOrderAboutANodeEndsAsItTrulyDid`.

**Cost.** A removal reads the status first.
