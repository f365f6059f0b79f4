# After a deploy's copy a Python node could start no worker

**Found by** an independent tester: `new_files_leave_python_without_workers`.

**How it showed.** No call left until the node's restart, if the release added a module that `pkgutil` finds, or the command changed the user.

**Cause.** The pin had no lists of folders. And Python opens the pin anew, which only the node's user could.

**Fix.** Until `serve`, `pkgutil` lists what the first worker saw. A worker's copy of the pin, which has no name, is readable by all.

**Test.** `TestWhatAProgramDoesAsItLoadsKeepsItsRelease`: lists its modules, and may run as another user.

**Cost.** None.

**What is left.** A program that finds new modules with `os.listdir` or `glob` is still refused. So is one that a compiler's hook loads in Node.js, after an edit.
