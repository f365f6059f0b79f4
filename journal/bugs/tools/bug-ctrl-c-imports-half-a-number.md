# An interrupted pipe had half a number imported

`ctrl_c_imports_half_a_number`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Ctrl-C of `curl | keelhaul import` applied 900 as 9.

**The cause.** The writer's death looked like the end of a file with no last line break.

**The fix.** From anything but a plain file or gzip, a last row without its line break is refused. That covers a writer that fails by itself too.

**Test.** `TestAPipeMustEndItsLastRow`.

**Cost.** A whole file with no last line break has that row refused if it is piped. The message says what to do.
