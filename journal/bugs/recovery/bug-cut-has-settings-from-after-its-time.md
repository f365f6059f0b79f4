# A cut had settings from after its time

**Found by** an independent tester, as `cut_has_settings_from_after_its_time`. A restore to before a mistaken retention had that retention.

**Cause.** The settings were read after the uploads, which a stalled bucket delays.

**Fix.** They are read after the tick, and before the cut's second time.

**Test.** `TestACutHasNoSettingFromAfterItsTime`.

**Cost.** One more barrier of the directory in each round.
