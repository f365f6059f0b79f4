# A default that its type respells stopped every turn

**Found by** an independent tester: `respelled_default_stops_every_turn`.

**How it showed.** With `notify: HttpUrl = "https://example.com"` in Python, every new actor failed every message. The check of loads had brought that.

**Cause.** The node fills in a default as it was typed, and the check took that for a stored value which the type would change.

**Fix.** The check passes over a part whose JSON is the declared default, or lies so within one. Respelling the defaults in the schema would have changed the readings that a cluster has recorded.

**Test.** `test_a_default_may_be_spelt_as_its_author_likes`, in Python.

**Cost.** A stored text that equals the default is respelt too.
