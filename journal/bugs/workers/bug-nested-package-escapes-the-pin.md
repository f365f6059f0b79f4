# A worker ran an old library with the next release's nested package

`nested_package_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** Both releases charged 100, and replaced workers charged 1,000.

**The cause.** The disk resolves bare names, and the check passed over any extra file under `node_modules`.

**The fix.** The second worker records what each `require` finds, and later ones go by that. The check also passes over no file that was written after the node's start. That alone left the node without workers.

**Test.** `TestALibraryKeepsThePackageThatItsNodeStartedWith`, and `TestASourceThatOnlyTheNextReleaseHasRunsInNoWorker`.

**Cost.** If the library is an ES module, a node still starts no more workers after such an installation, until its restart.
