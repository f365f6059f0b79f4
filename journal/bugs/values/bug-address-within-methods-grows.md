# Within a ByMethods type, an address of four bytes comes back in sixteen

**Who found it.** A review, as `address_within_methods_grows`.

**How it showed.** `net.IP{192, 0, 2, 1}` came back with 16 bytes, so `ip[0]` was 0. So it did within a type with text methods.

**The cause.** The type's own JSON has no length, and `net.IP.Equal` passes the round trip.

**The fix.** If the round trip changes a length, that of each IPv4 address is stored as white space after the JSON, which earlier releases pass over.
The lengths come in the order of the addresses' values, so they also hold for a later form with other fields. If that makes more addresses or fewer, it decides their lengths itself.
Nothing can follow a binary form, so the number before it is padded to say that all have 4 bytes, or all 16.

**Test.** `TestBugAddressKeepsItsLengthWithinMethods`, `TestEachAddressWithinALeafKeepsItsLength`.

**Cost.** A byte for each address. [A binary form with both lengths](bug-binary-form-resizes-mixed-addresses.md) can still lose them. A type with its own method `Equal` still says itself what counts.
