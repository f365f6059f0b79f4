# An erased account's new debit left under an old one's key

`erased_account_reuses_a_debits_key`, found by an independent tester: a debit of 300 was skipped after its account's erasure. The next, of 900, had the same name, so the provider took nothing and repeated the old receipt.

**Cause.** A name whose call ended in doubt may be used again, to ask for the same thing. An erased actor counts from the start, and cannot know what that was.

**Fix.** Such a name counts as used once its actor has been erased. If the erasure came first, the skipped sequel records that. Otherwise the name's row has its call's position, and another row that of the actor's last erasure.

**Test.** `TestErasureUsesUpANameInDoubt`.

**Cost.** From cluster version 12 each erased actor keeps one small row more.

**What is left.** If both the call's end and the erasure came before version 12, no row shows it, and the name stays in doubt.

**That has ended too.** It was `name_erased_before_the_upgrade_is_used_again`. A call under such a name is now parked for an operator: [decision 324](../../decisions/324-parking-calls-in-doubt.md), `TestNameThatVersion11LeftInDoubtWaitsForAnOperator`.
