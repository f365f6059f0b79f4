# A sound CSV row was taken for the start of another file

`sound_csv_row_is_taken_for_a_seam`. **Open.**

**Who found it.** An independent tester.

**How it showed.** With the key `email`, the import stopped at a row with the cell `post|email|phone`, or with `"post, email, phone"` in a file with semicolons. It also stopped at `bob,email,phone` under `user,prefers,fallback`. 79a1140c imports all three.

**The cause.** [An earlier fix](../values/bug-marked-foreign-header-is-a-row.md) split every row by the other separators, and looked for names. It also stops where all cells but one name fields.

**What failed.** We split a sound row by another separator only if its key had that in it. That [let a real header through](bug-header-with-another-separator-is-imported-again.md), and was undone.

**What is left.** All three still stop the import. `bob,email,phone` does if `email` and `phone` are fields. The same bytes are a second file whose key's column is called `bob`, and to go on would fill the wrong fields. Only the user can say which, with `--one-header`.

**Test.** `TestImportStopsWhereAnotherFileMayBegin`. [The tester's script](../../../test/bugs/real/sound_csv_row_is_taken_for_a_seam/run.py) is expected to fail.
