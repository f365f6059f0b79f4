# An early message in doubt blocked the one that it waited for

`not_yet_blocks_the_next_message`.

**Who found it.** An independent tester.

**How it showed.** After a pause, sound messages failed with `Blocked` in Python and TypeScript.

**The cause.** The doubts were retried in a batch, whose "not yet" ends no doubt. The clients meant to try once more alone, but their next line gave up, since the answer said `settled`.

**The fix.** They give up there only once the doubt has ended.

**Test.** A case each in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** None.
