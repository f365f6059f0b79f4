# A source that was loaded by its path escaped the pin

**Found by** an independent tester: `unforked_python_loads_the_next_release`.

**How it showed.** A replaced worker charged the next release's rates, and both releases had one build name.

**Cause.** The pin listed only `sys.modules`.

**Fix.** The first worker also lists the `.py` files that have been executed since the library's import, by an audit hook, and the modules that the collector knows. They are named, served to `importlib` and `runpy`, and checked. If a deploy has moved the link to the script's folder, a path in the new folder stands for that in the old.

**Test.** `TestWhatAProgramDoesAsItLoadsKeepsItsRelease`: loads by path, and runs a path. `TestAPathThatIsResolvedThroughAMovedLinkKeepsItsRelease`.

**Cost.** One that the program reads and compiles by itself is only checked, so a change of it costs workers.

**What is left.** Data files: to check them would stop workers whenever a credential is rotated, and to serve them would copy files of any size. A source that ran before the library's import and has left no module.
