# A bad body behind a slow turn blocked its actor

**Found by** an independent tester: `bad_body_in_a_chain_blocks_its_actor`.

**How it showed.** One misspelt field got `Unknown` in place of 400, and all later sends to that actor were blocked.

**Cause.** The slow turn put the rest of its chain in doubt, and a 400 ended no doubt.

**Fix.** The host bars the earlier copies on `invalid`, if the attempt asks. Go asked already. Python and TypeScript now try once more, and ask.

**Test.** `TestCasesOfDoubt`, on all three clients: "a body that does not fit ends its doubt", and "a slow turn puts no bad body behind it in doubt for good".

**Cost.** A commit and a small row for each invalid message that was in doubt.
