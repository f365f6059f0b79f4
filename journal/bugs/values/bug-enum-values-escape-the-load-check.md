# With `use_enum_values`, an enum's `_missing_` overwrote a stored name

`enum_values_escape_the_load_check`.

**Who found it.** An independent tester.

**How it showed.** After a rollback a turn got 200, and saved a `gold` member as `unknown`.

**The cause.** The check of a load asked the loaded value's type, which was `str`.

**The fix.** Where a plain value, a key or a member of a set would be saved otherwise, each enum in the declared type is asked whether it makes that very change.

**Test.** `clients/python/actor_tests/test_values.py`.

**Cost.** A validator that changes a text just as an enum elsewhere in the type would is refused too.
