# A body of a few bytes made its node write out a vast decimal

**Who found it.** An independent tester, as `digest_spells_out_a_vast_decimal`.

**How it showed.** One batch of 314 bytes, with three bodies `{"amount":"1e-900000000"}`, ended three nodes for lack of memory. The handler would have refused each.

**The cause.** The checks of a body have a budget of digits. The digest, which is made after them and before the handler, had none, and it runs each word's marshaler twice.

**The fix.** Every digest of a client's body passes `identifier.of`, in `actor/identity.go`: a turn's, a redelivery's, and that of an earlier form. It counts the digits that the decoded value would take, and makes no digest beyond 10,000. The checks' own budget of four million was too wide for this, since the time to read digits back grows with their square.

**Test.** `TestDigestWritesNoVastNumber`.

**Cost.** One more pass over the body of a message that has unmarshalers. If a body with such a number is repeated with other bytes, it gets `id_unverified`.
