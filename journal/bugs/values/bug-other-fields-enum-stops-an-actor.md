# Another field's enum stopped an actor

`other_fields_enum_stops_an_actor`.

**Who found it.** An independent tester.

**How it showed.** A new validator that raised an `int` to 0 failed the check of a load, since another field's enum fell back to 0.

**The cause.** Every enum of a type was tried on every changed value.

**The fix.** Only those of the value's own field are.

**Test.** `actor_tests/test_values.py`.

**Cost.** None.
