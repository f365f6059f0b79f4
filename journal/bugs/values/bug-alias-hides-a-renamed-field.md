# A Go client that also wrote a field's old name read 0 for 900

**Who found it.** An independent tester, as `alias_hides_a_renamed_field`.

**How it showed.** The client was newer than the nodes. Its type had renamed a field, and its `MarshalJSON` wrote both names. `client.Read` gave 0, with no error.

**The cause.** [An earlier fix](bug-derived-member-fails-a-newer-client.md) skipped the node's outline if the client's marshaler wrote every name in the answer. It did not compare their values.

**The fix.** The values must be equal too.

**Test.** `TestAliasHidesNoMovedField`.

**Cost.** A newer client that has added a field, and works out another value than the node for a derived member, gets an error. That looks just like an alias.
