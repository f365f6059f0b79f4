# `import` took `NULL` for an id

`null_for_an_id_drops_a_row`.

**Who found it.** An independent tester.

**How it showed.** Of two rows that lacked their id and were otherwise alike, the second counted as a repeat.

**The cause.** The check of keys and ids knew damaged numbers, and not the words that programs write for a missing value.

**The fix.** It refuses those words, unless `--as COLUMN=text` is given.

**Test.** Two cases in the table of `internal/ops/bulk/file_test.go`.

**Cost.** A real key such as `NA` needs that flag.
