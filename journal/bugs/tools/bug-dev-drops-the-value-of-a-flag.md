# `dev` dropped the value of a flag

`dev_drops_the_value_of_a_flag`

**Who found it.** One of our testers.

**How it showed.** `dev --bar XA --dry-run=true` started its nodes with `--bar= --dry-run=`, if the flags were made with `flag.Func` and `flag.BoolFunc`.

**The cause.** It passed on what each flag's `String` returned.

**The fix.** It notes the texts that the flags are given, in order, and passes those on.

**Test.** `TestDevPassesFlagsOnAsTheyWereGiven`.

**Cost.** None.
