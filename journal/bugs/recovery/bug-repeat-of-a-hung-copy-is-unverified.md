# A true repeat got `id_unverified` while an earlier run of it hung

`repeat_of_a_hung_copy_is_unverified`.

**Who found it.** An independent tester, on real processes.

**How it showed.** One run of a handler hung, and a retry with reordered keys was applied. The first spelling then got 409 for 15 s. Nothing was applied twice. 79a1140c has it too.

**The cause.** `identify` did not decode a body that had hung, and nothing recorded whether its handler or its unmarshaler had.

**The fix.** A worker notes when its call has decoded the body. Only a run that was abandoned before then keeps a repeat from being compared.

**Test.** `TestRepeatOfAHungCopyIsComparedUnlessItsReadingHangs`.

**Cost.** Two atomic writes in each turn.
