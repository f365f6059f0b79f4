# Joined CSV files with other column names filled the wrong fields

`joined_csv_with_other_names_fills_wrong_fields`.

**Who found it.** An independent tester.

**How it showed.** After `user,email,prefers`, the headers `user,phone,fallback` and `login,prefers,email` were applied as rows, and a phone number was stored as an email.

**The cause.** A header was known only by the first header's names, one of them the key's.

**The fix.** Every row of several names that could head a file of its own is now a header, since the message's fields and the flags' columns count as names too. So such files are read together as they are apart, [if they are written alike](bug-joined-sound-csv-files-are-misread.md). A row that has all the header's names but one, and at least two, stops the import.

**Test.** `TestJoinedFilesAreReadAsTheyAreApart` and `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** Data that looks so needs `--one-header`.

**What no rule can tell.** Take the lines `user,email`, `login,mail` and `e,555`. They are one file of two users, and also two files joined, of which the second could not be imported alone. Any row of texts can be read as such a header, so a rule that caught them all would refuse every file of texts. That is in the fault model.
