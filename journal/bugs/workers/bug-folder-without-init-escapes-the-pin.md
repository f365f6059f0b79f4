# A later import from a subfolder without `__init__.py` was neither pinned nor named

`folder_without_init_escapes_the_pin`.

**Who found it.** An independent tester.

**How it showed.** A handler's `from pricing.eu import vat` ran the next release with no restart, and both releases had one name.

**The cause.** Python's finder of such a folder looks for its parent among the loaded modules. Its `KeyError` was taken for a module that does not exist.

**The fix.** The folder is then looked up by its own name, in its parent's folders.

**Test.** `TestThePinFindsWhatAnImportNames`.

**Cost.** None.
