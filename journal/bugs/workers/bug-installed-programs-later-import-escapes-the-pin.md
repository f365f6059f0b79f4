# A Node.js program that was installed as a package had no later import pinned

`installed_programs_later_import_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** After `npm install -g`, a handler's `require` ran the next release with no restart.

**The cause.** Everything under `node_modules` counted as a library, whose later imports are not looked for.

**The fix.** The main file's package is the program's own.

**Test.** `TestThePinFindsWhatAnImportNames`.

**Cost.** None.
