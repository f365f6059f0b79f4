# A prefix that begins with a slash hid the archive

**Found by** an independent tester, as `prefix_with_a_slash_hides_the_archive`. `s3://west//archive` was said to have a cut, and no command could read it.

**Cause.** Objects were put under `/archive/`, and listed under `archive/`.

**Fix.** A listing that finds nothing without the slash looks with it, which also mends the archives that exist. `archive start` refuses a place that does not list the mark just written.

**What failed.** To list only with the slash passed on a stand-in for Amazon. On SeaweedFS, which drops the slash, it gave wrong names, and would have broken archives that work.

**Test.** `TestAListingLooksWhereTheFilesWerePut`.

**Cost.** A second request for an empty listing under such a prefix. If a store has both `archive/` and `/archive/`, the first is listed.
