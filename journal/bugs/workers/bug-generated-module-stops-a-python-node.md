# A generated module kept a node from starting

**Found by** an independent tester: `generated_module_stops_a_python_node`.

**How it showed.** "Two starts of the worker load different code".

**Cause.** The program named the module afresh at each start, and the check refused a module that the pin lacked.

**Fix.** The pin records which modules were written while the first worker loaded. If a later worker lacks one of those, it may have others that were written while it loaded. To allow that for every program would let in a file that a deploy adds just then. To leave such modules out of the pin would refuse one that is generated only once.

**Test.** `TestWhatAProgramDoesAsItLoadsKeepsItsRelease`: generates a module.

**Cost.** The fresh name is part of the build's, so such a program has a new build at each start of a node.
