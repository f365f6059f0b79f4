# Tiny repeats of a large body starved other tokens

`tiny_repeats_starve_other_tokens`. It broke P84, and was in no release.

**Who found it.** One of our testers, who attacked [the fix for redeliveries](../values/bug-upgraded-client-gets-409.md).

**How it showed.** A token had a body of 1 MB applied, and then sent many of 100 bytes under that id. Each 409 took 62 ms of CPU, and another token's sends waited for 2.8 s.

**The cause.** Each was admitted as a small send, and then had the first body read, hashed, and scanned at every level.

**The fix.** A first body that is far longer than the repeat is not compared with it, and the reading is charged to the queue. A 409 now takes 1 ms in that case, and the other token's median wait is 4 to 9 ms.

**Test.** `TestBugTinyRepeatsStarveOtherTokens`. Only the tester's scripts show the charge.

**Cost.** A redelivery that has shrunk to a quarter gets 409, as it always did.

**What is left.** [Thousands that wait](bug-waiting-repeats-starve-other-tokens.md) still slow other tokens.
