# A mistyped subcommand exited with 0

`mistyped_subcommand_exits_0`. It broke P99.

**Who found it.** One of our testers.

**How it showed.** `keelhaul token remove keys feed` and `keelhaul node drian n1` printed the help, did nothing and exited with 0, so a script went on. An unknown scenario of `drill`, and `--last-token` without `--from`, exited with 1 and not 2.

**The cause.** cobra checks the arguments only of a command that can be run, and `node`, `token`, `keys` and `disk` only group others.

**The fix.** Each group takes no arguments, and shows its help when it is run. The other two are errors of usage.

**Test.** `TestBugMistypedSubcommandExits0`.

**Cost.** None.
