# The letters of a record that two sources refuse never run out

`two_sources_letters_breed`.

**Who found it.** An independent tester.

**How it showed.** Two sources of one topic refused a record. Each dead letter was put back once, without `keelhaul-id`. After 6 letters both actors had the event 3 times, and 2 more letters waited.

**The cause.** The source that a letter does not name sends it under `keelhaul-first-id`, gets the stored refusal, and writes a new letter, even if it has since applied the event under another id. The last release counted the event twice, and its letters then ended. The endless letters came with `keelhaul-first-id`.

**Open.** No fix has been tried. The new letters have the same `keelhaul-read-by` and `keelhaul-id` as the first ones, so to put back each such pair only once should be safe. That has not been run.

**Test.** `test/bugs/real/two_sources_letters_breed/run.py` is expected to fail.
