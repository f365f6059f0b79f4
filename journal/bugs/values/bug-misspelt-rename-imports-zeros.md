# A misspelt --rename imported zeros

`misspelt_rename_imports_zeros`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A column that was part of the id was renamed to a field that did not exist. Every amount was 0.

**The cause.** Any column of the key or the id was passed over if it had no field.

**The fix.** The target of a `--rename` must be a field, or be named as that of the key or the id.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** None.
