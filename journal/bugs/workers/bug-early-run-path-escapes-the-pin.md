# A file that `runpy` ran before the library's import was not pinned

`early_run_path_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** Replaced workers saved tenfold sales under the old build's name.

**The cause.** The first worker sees only what runs after that import.

**The fix.** The second worker sees it, and pins it as it does a data file. So it is still not in the build's name.

**Test.** `TestWhatAProgramReadsAsItLoadsIsOfItsRelease`.

**Cost.** None.
