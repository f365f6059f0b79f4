# An index missed a change in another file

**Found by** an independent tester: `index_misses_a_change_in_another_file`.

**How it showed.** A release changed a model's property that an index returns. The index went on answering 200, with half of the actors that match.

**Cause.** A node checks its indexes when its build is new, and [the build's name](bug-two-releases-share-a-build.md) did not cover that file.

**Fix.** It now does.

**Test.** `TestABuildsNameCoversAllItsCodeAndNoPath`.

**Cost.** One check of the indexes after each release, even one that only changes a library.
