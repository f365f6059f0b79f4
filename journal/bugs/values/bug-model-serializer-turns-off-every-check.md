# A model's serializer hid its fields from every check

`model_serializer_turns_off_every_check`

**Who found it.** An independent tester.

**How it showed.** With a base model that leaves out nulls, a misspelt field got 200, a rollback dropped a new field, and a rename zeroed every debt.

**The cause.** Such a model's schema is its serializer's return type, a dictionary of any JSON. So the node saw no fields, and pydantic ignored those that it did not know.

**The fix.** Where a type has a serializer or any JSON, the library reads the text a second time with `extra="forbid"`. A field that the model neither takes nor writes again rejects the body, or fails the turn and stays stored. The library also declares the hidden fields' names, and the gate refuses a new release that lacks a recorded one. See [the decision](../../decisions/630-a-load-loses-nothing.md).

**What failed on the way.** To refuse such models, or to declare them by their fields, would have made what they have stored unreadable. Our first fix left the gate blind: a rename was admitted, and every turn then failed.

**What is left.** The gate sees no kinds and no defaults in such a model.

**Test.** The shared case "a serializer hides no field from the checks", and `Loads` in `test_values.py`.

**Cost.** Such types are validated twice.
