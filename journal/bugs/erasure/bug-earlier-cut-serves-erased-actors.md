# Two ways to an earlier cut did not ask about later erasures

`earlier_cut_serves_erased_actors`.

**Who found it.** A review of what earlier fixes had left.

**How it showed.** `POST /v1/standby/promote` with `at_ms`, and a restore of what `archive extract` had written, served an actor that the archive had seen erased.

**The cause.** Only the commands `promote` and `restore` looked.

**The fix.** From cluster version 14 the standby's node looks, and refuses without `ignore_later_erasures`. It refuses too where a gap or damage could hide one. `archive extract` of an earlier cut needs `--later-erasures undo`.

**Test.** `TestNoPromotionUndoesAnErasureUnasked`, `TestASearchForErasuresOutlastsARequest` and `TestNoCutUndoesAnErasureUnasked`.

**What failed on the way.** The first search noted its progress after 256 records, and so never finished on a slow bucket. It now takes steps of a few seconds.

**What is left.** An extracted backup is like any other, and knows of no erasure after its extraction. With `repeat` the actors are served between the opening and their new erasure.

**Cost.** Callers of either may need the new word. The node must be able to read one record's segments within a request.
