# A script that was run by `node:vm` came from the next release

`vm_script_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** Replaced workers saved tenfold sales under the old build's name, and passed their check.

**The cause.** The file was in the pin, so it counted as served. But only the loaders had hooks, and the program had read it with `fs`.

**The fix.** While a program loads, `fs` reads the pin too. So does the loader of a required ES module, which used to leave a node without workers.

**Test.** `TestWhatAProgramReadsAsItLoadsIsOfItsRelease`.

**Cost.** A look at each file's status while a worker loads.
