# Node.js's pin took a file for the folder of the same name

`pin_takes_a_file_for_its_folder`.

**Who found it.** An independent tester.

**How it showed.** With no deploy, a library's `require("./rates/")` gave `rates.json`, and a sale was saved as 100 in place of 200.

**The cause.** The hook guessed a request's file by its own short rules, ahead of Node.js.

**The fix.** The pin records what Node.js made of each name in the program's own files. Node.js resolves all others. Only if it finds nothing, as after a deletion, does the hook look in the pin, where a folder's name now gives only its index.

**Test.** `TestThePinFindsWhatAnImportNames`.

**Cost.** None.
