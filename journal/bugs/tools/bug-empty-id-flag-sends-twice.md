# `--id ""` drew a random id

`empty_id_flag_sends_twice`.

**Who found it.** One of our testers.

**How it showed.** A script repeated `keelhaul send --id "$ID"` with the variable empty, and the fee was charged twice.

**The cause.** An empty flag was taken for one that was left out.

**The fix.** It is a mistake in the command line: exit 2, and nothing is sent.

**Test.** `TestAnEmptyIDSendsNothing`.

**Cost.** None.
