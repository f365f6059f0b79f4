# Python cut a time's nanoseconds

`python_cuts_a_times_nanoseconds`

**Who found it.** An independent tester.

**How it showed.** Two times from Go that differed in the ninth digit were stored as one.

**The cause.** A `datetime` has microseconds, and pydantic drops the rest.

**The fix.** Such a time is read as an instance of a subclass that keeps the other digits, and is written with them wherever a handler has put it. None is refused.

**What is left.** It compares by its microseconds. A member of a set, a time that is computed from it, and one that a serializer writes in its own form have no more than those.

**Test.** The shared case "a time keeps its nanoseconds", and `Nanoseconds` in `test_values.py`.

**Cost.** A value with such a time is walked in Python at each load and save. `type(at) is datetime` is false of it.
