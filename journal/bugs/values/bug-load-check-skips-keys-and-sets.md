# The check of a load skipped keys and members

**Found by** an independent tester: `load_check_skips_keys_and_sets`.

**How it showed.** After a rollback, a Python enum with `_missing_` merged two keys of a dict, and 700 cents were gone. The members of a set changed too.

**Cause.** The check asked of a set only whether it had shrunk, and never looked at keys. It also passed over the values under the keys of a plain `Enum`.

**Fix.** A stored key or member that would not be written back is put to its bare type, as a field is. Values are found by the value of their key.

**Test.** `test_what_a_type_would_change_by_itself_is_not_loaded`, in Python.

**Cost.** A load encodes each member of a set twice more, if the order of the set differs from the stored one.
