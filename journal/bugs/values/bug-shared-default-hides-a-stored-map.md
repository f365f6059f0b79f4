# A shared default hid a stored map

**Who found it.** One of our testers, in [a fix](bug-first-digests-range-over-a-shared-map.md) that had not been released.

**How it showed.** A release let an account have rates of its own. An old host, whose unmarshaler points every account at the list prices, charged those and saved the state without the rates.

**The cause.** A shared map is not entered, and its stored digest was passed over. But that digest says that the writer had a map of its own there.

**The fix.** Such a reader must write the stored form again, or it waits.

**Test.** `TestBugSharedDefaultHidesAStoredMap`.

**Cost.** One more encoding at such a load. A shared map's values are still not compared with a copy that the writer held, if the form is the same.
