# CSV amounts for a Python Decimal passed no check

`python_decimal_escapes_the_csv_checks`

**Who found it.** An independent tester.

**How it showed.** `1.200` in a German sheet was stored as 1.2, even with `--decimal comma`. Rows below another file's header were sent, with their amounts swapped.

**The cause.** `/openapi.json` described the Go type that stores a worker's message, in which a decimal, a time, a UUID and an enum are all plain strings.

**The fix.** It describes the message as the worker has declared it. `import` reads a decimal as a number and a time as it does for Go, and checks dates, UUIDs and enums. `--as COLUMN=text` sends a cell unchecked, for a validator that takes other forms.

**What is left.** A line that only the program's own validator rejects holds back no rows, as in Go.

**Test.** `TestAWorkersCellsAreCheckedAndNeverLeftToADefault`.

**Cost.** A time is now sent in one spelling, so a file that was imported before may get `id_reused` unless that column is given as text.
