# A resolved path led to the next release

`resolved_path_reads_the_next_release`.

**Who found it.** An independent tester.

**How it showed.** After a deploy by a link, `Path(__file__).resolve().parent.parent` gave a new Python worker the next release's data.

**The cause.** Only paths beneath the working folder and the script's folder were taken back to the old release.

**The fix.** The common tail of the old and the new folder is left off, which gives the two releases' own folders.

**Test.** `TestDataBesideTheScriptsFolderIsOfItsRelease`.

**Cost.** None.
