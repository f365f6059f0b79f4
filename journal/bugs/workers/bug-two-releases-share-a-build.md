# Two releases had one build's name

**Found by** an independent tester: `two_releases_share_a_build_name`.

**How it showed.** A release changed only `pricing.py`. `turns --build` listed 13 turns for its 3, so the manual's repair would have credited sound fees.

**Cause.** The digest had only the files that declare handlers, indexes and migrations. In TypeScript only 16 of its bits reached the name.

**Fix.** It has every module that the worker has loaded, but for the language's own, and those that the program's own files name in a later import. The node adds the manifest. Paths are left out. See [611](../../decisions/611-a-node-pins-its-code.md).

**Test.** `TestABuildsNameCoversAllItsCodeAndNoPath`.

**Cost.** Nodes whose libraries differ now have different builds. Data files are not seen, nor imports by a computed name after the start.
