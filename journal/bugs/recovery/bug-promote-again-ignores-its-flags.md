# A repeated `promote` ignored its flags

`promote_again_ignores_its_flags`

**Who found it.** An independent tester.

**How it showed.** After `promote --release-calls`, a run without that flag exited 0, and calls left. A later `--at` was ignored too.

**The cause.** Any seal of this cluster passed for the one that was asked for.

**The fix.** A repeat is refused unless it would have written the same seal. The refusal has the flags that repeat it.

**Test.** `TestARepeatedPromotionMustAskForTheSame`.

**Cost.** A repeat needs the old archive, even once the cluster serves.
