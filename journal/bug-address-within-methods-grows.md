# Within a ByMethods type, an address of four bytes comes back in sixteen

**Who found it.** A review, as `address_within_methods_grows`. It is open, and `internal/values/bug_address_within_methods_grows_test.go` shows it.

**The cause.** The type's own JSON has no length, and `net.IP.Equal` passes the round trip.

**What was weighed.** To compare the lengths would fail the turns of every program that stores such an address and never looks at its bytes. A mark after the JSON, as a bare address has, could not say which address it means to a later form with other fields.
