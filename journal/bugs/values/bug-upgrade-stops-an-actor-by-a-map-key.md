# A map's key stopped its actor from saving

**Who found it.** An independent tester, as `upgrade_stops_an_actor_by_a_map_key`.

**How it showed.** A key had an `UnmarshalJSON` that tidies, which JSON never calls for a key. After the upgrade every turn of an actor with an untidy key got 500.

**The cause.** Keys were saved through their methods, as values are.

**The fix.** A key without `UnmarshalText` that its methods would change is stored as it is, with a tab after it to say so. To describe such keys as plain would have changed the schema, and made stored integer keys unreadable.

**Test.** `TestKeyThatJSONTakesAsItIsComesBackSo`.

**Cost.** A node of the earlier release waits for such a key, which it could not have saved.
