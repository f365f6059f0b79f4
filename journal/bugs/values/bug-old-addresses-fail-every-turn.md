# After the upgrade, an unchanged program could add no address

**Who found it.** An independent tester, as `old_addresses_fail_every_turn`.

**How it showed.** A binary state packed IPv4 addresses in 4 bytes, and a handler appended the 16 of `net.ParseIP`. Each such turn got 500 on an actor from before the upgrade.

**The cause.** [Our fix of the lengths](bug-address-within-methods-grows.md) refused a binary form with both. An older value has no lengths, so its addresses came back in 4 bytes.

**The fix.** We took that refusal out.

**Test.** `TestBinaryFormTakesAddressesOfBothLengths`. It replaces the check for that refusal.

**Cost.** [Such addresses can change their length again](bug-binary-form-resizes-mixed-addresses.md).
