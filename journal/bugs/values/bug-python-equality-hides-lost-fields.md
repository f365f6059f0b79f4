# A model's own equality passed for proof that it was saved whole

`python_equality_hides_lost_fields`

**Who found it.** An independent tester.

**How it showed.** An instance of a subclass lost its fields with 200, if its base compared by id or the field had `compare=False`.

**The cause.** A save compared the value with its copy by `==`, and looked at the fields only if that said no.

**The fix.** It always goes field by field, also through sets. `==` decides only for leaves. So `eq=False` is no longer refused.

**Test.** `Saves` in `test_values.py`, and the shared case "what the state's type does not declare fails the turn".

**Cost.** See [the decision](../../decisions/630-a-load-loses-nothing.md).
