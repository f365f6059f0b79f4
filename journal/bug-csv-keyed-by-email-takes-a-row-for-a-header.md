# Csv keyed by email takes a row for a header

`csv_keyed_by_email_takes_a_row_for_a_header`. Open; no fix has been tried. [Its script](../test/bugs/real/csv_keyed_by_email_takes_a_row_for_a_header/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

- **Harm.** The import exits 1 at that row, and leaves out all below. **Regression**: 79a1140c (`--old`) imports all. journal/bug-joined-csv-swaps-columns.md names it as a cost.

- **Needs.** `--key-field=email`, and a row with the values `email` and `phone`. The control has `mail`.

- **Promise.** Sound use is not refused; docs/bulk.md does state the rule.

- **Seen.** 2 of 2 at 552ae6bd. It is the file of `csv_row_is_taken_for_a_header`, with another key.

- **Cause.** `isHeader` (internal/ops/bulk/table.go) goes by the key's name and one more.

- **Fix to try.** Stop only if most cells are names, or let the user say that there is one header.
