# Joined csv with other names fills wrong fields

`joined_csv_with_other_names_fills_wrong_fields`. Open; no fix has been tried. [Its script](../test/bugs/real/joined_csv_with_other_names_fills_wrong_fields/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

- **Harm.** Exit 0. The second header is applied as a message, and the rows below go into the first file's fields: a phone number is stored as an email. 79a1140c has it too.

- **Needs.** Joined files of equal width, whose headers share only the key's name, or every name but the key's. The control shares the key's and one more.

- **Promise.** docs/bulk.md: "Files may be joined". Its rule for a header does leave these out.

- **Seen.** 2 of 2 at 552ae6bd.

- **Cause.** `isHeader` (internal/ops/bulk/table.go) knows only the first header's names, and since 64d8323e needs the key's.

- **Fix to try.** Also count the message's field names, and stop at a row of which all cells but one are names.
