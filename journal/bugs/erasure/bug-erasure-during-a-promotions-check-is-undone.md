# An erasure during a promotion's check was undone unasked

`erasure_during_a_promotions_check_is_undone`.

**Who found it.** An independent tester, on real processes.

**How it showed.** `promote --await-primary --at` exited 0, and the successor served an actor that the running primary had erased after the command began.

**The cause.** The command looked for later erasures once, before the shards' check.

**The fix.** The node that seals looks, as far as the very record that its seal follows. If the primary adds one, the seal loses that race, and the search goes on. The command says how far it has looked, so nothing is read twice.

**Test.** `TestNoPromotionUndoesAnErasureUnasked`.

**Cost.** That node reads the segments that came meanwhile, outside its memory budget.
