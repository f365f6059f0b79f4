# A module that the next release added ran under the old build's name

`added_plugin_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** A program loaded `rules/*.py` by their paths. The next release added one, which replaced workers ran.

**The cause.** A later worker checked only the sources that the first had run by their paths.

**The fix.** The listing of such a folder is pinned, so the new file is not found. A worker that runs a source of the program's that the pin does not know is refused.

**Test.** `TestWhatAProgramReadsAsItLoadsIsOfItsRelease`, and `TestASourceThatOnlyTheNextReleaseHasRunsInNoWorker`.

**Cost.** None.
