# An empty cell was imported as a worker's default

`empty_csv_cell_gets_a_workers_default`

**Who found it.** An independent tester.

**How it showed.** An empty tax was stored as 19, and an empty payer as "house". So was a tax that had no column.

**The cause.** `/openapi.json` showed a field with a default as nullable, so `import` left it out, and the node filled in the default.

**The fix.** The document has the defaults, and `import` leaves out no field of a worker's message that has a column: an empty cell is an empty text or list, a null, or a bad line. A field with no column and a default other than zero stops the import, unless `--ignore` names it.

**Test.** `TestAWorkersCellsAreCheckedAndNeverLeftToADefault` and `TestAFieldWithoutAColumnGetsADefaultOnlyIfThatIsSaid`.

**Cost.** Such a file needs `--ignore`. Rows that were imported with a default for an empty text now get `id_reused`.
