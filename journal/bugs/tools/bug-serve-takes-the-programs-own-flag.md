# `serve` took a program's own flag

`serve_takes_the_programs_own_flag`

**Who found it.** One of our testers.

**How it showed.** A program had a `--zone` of its own. It kept its default in silence, and the value put the node in a zone.

**The cause.** The library that merges the two sets skips a flag whose name is taken.

**The fix.** `serve` and `dev` stop with an error that names the flag.

**Test.** `TestAFlagThatKeelhaulHasIsRefused`.

**Cost.** A program that has such a flag no longer starts until it renames it.
