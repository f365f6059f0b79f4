# A true repeat gets `id_unverified` while an earlier run of it hangs

`repeat_of_a_hung_copy_is_unverified`. Open.

**Who found it.** An independent tester, on real processes.

**How it showed.** One run of a handler hung, and a retry with reordered keys was applied. The first spelling then got 409 for 15 s. Nothing was applied twice. 79a1140c has it too.

**The cause.** `identify` does not decode a body that has hung, and nothing records whether its handler or its unmarshaler did.

**The fix.** None was tried.

**Test.** `test/bugs/real/repeat_of_a_hung_copy_is_unverified/run.py`, which is expected to fail.
