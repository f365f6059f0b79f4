# A trimmed list was checked without its serializer

`trimmed_list_is_read_without_its_serializer`.

**Who found it.** An independent tester.

**How it showed.** A new validator that kept a list's last two members failed the check of a load, if those had a serializer.

**The cause.** The dropped members were written again by their bare type.

**The fix.** That is done only if the bare type writes the kept members as they are written.

**Test.** `actor_tests/test_values.py`.

**Cost.** The dropped members of a list with such a serializer are not checked.
