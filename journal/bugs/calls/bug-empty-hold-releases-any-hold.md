# An empty `--hold` released any hold

`empty_hold_releases_any_hold`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A script's variable was unset, and calls that nobody had seen were released. `mail release --history` did likewise.

**The cause.** An empty flag was taken for an absent one.

**The fix.** Both commands exit 2.

**Test.** `TestAnEmptyIDReleasesNothing`.

**Cost.** None.
