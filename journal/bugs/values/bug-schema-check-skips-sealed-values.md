# The check of a rollback called safe what it had not read

**Who found it.** An independent tester, as `schema_check_skips_sealed_values`.

**How it showed.** An enum within a `ByMethods` type gained a name. The earlier binary said that no value would wait, and all five did.

**The cause.** It sampled only the schemas that show a word, and a sealed type hides its own.

**The fix.** It samples those with a sealed type too.

**Test.** `TestSurveyReadsWhatOnlyMethodsCanJudge`.

**Cost.** With over 1,000 such values, the check says that it may not be safe, as it does for enums.
