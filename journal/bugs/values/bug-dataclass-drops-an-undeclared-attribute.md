# A slip in a dataclass's field was acknowledged and dropped

`dataclass_drops_an_undeclared_attribute`

**Who found it.** An independent tester.

**How it showed.** `t.state.cent = 500` got 200, and `cents` stayed 0.

**The cause.** The check of a save saw only declared fields.

**The fix.** An attribute that the value has and its copy lacks fails the turn, by name, unless it is a `cached_property`. That covers a slip in `model_copy(update=...)` too.

**What is left.** An attribute that `__post_init__` sets is taken to be derived, as the manual has always said, and a handler's change of it is not saved.

**Test.** The shared case "what the state's type does not declare fails the turn".

**Cost.** A handler that hung a scratch attribute on its state must use a variable.
