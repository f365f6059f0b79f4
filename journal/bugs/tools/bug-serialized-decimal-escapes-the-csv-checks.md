# A decimal with a serializer escaped the checks of an import

**Found by** an independent tester: `serialized_decimal_escapes_the_csv_checks`.

**How it showed.** With `--decimal comma`, a cell of 1.200 was stored as 1.2.

**Cause.** Python declares the schema for writing, in which the field is the serializer's plain text.

**Fix.** Text that a serializer writes for a `Decimal` has the format `decimal`. Dates, UUIDs and enums with serializers stay plain text: those often have a spelling of their own, which a validator reads and the check would refuse.

**Test.** `test_a_serializer_hides_no_decimal_from_an_import`, in Python.

**Cost.** A column of such decimals that are no numbers, such as "12 EUR", needs `--as COLUMN=text`.
