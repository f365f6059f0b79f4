# Sound csv row is taken for a seam

`sound_csv_row_is_taken_for_a_seam`. Open; no fix has been tried. [Its script](../test/bugs/real/sound_csv_row_is_taken_for_a_seam/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

- **Harm.** Small, and honest: exit 1, no row below is sent, and the error names `--one-header`. The journal has this as a cost.

- **Needs.** `bob,email,phone` under `user,prefers,fallback`; or, with the key `email`, one cell such as `post|email|phone`, or a quoted `"post, email, phone"` in a file with semicolons.

- **Promise.** Sound use is not refused. docs/bulk.md names "a row of names", but not names within one cell.

- **79a1140c** (`--old`) imports all three. A **regression**. The first is `csv_row_is_taken_for_a_header` again, with three columns.

- **Seen.** Each of the three cases at de905df1. The control has `pigeon` for `phone`.

- **Cause** (by reading). `mayBeHeader` (internal/ops/bulk/seam.go, 055d1b34) takes all cells but one for enough, and splits a sound row's raw text by the other separators, with its quotes removed.

- **Fix to try.** Split only outside quotes, and for a row that reads soundly ask that all the pieces are names.
