# A binary form does not keep addresses of both lengths

**Who found it.** A review, as a part of [`address_within_methods_grows`](bug-address-within-methods-grows.md). It was `binary_form_resizes_mixed_addresses`.

**How it shows.** If a value with binary methods has IPv4 addresses of both 4 and 16 bytes, each comes back with the length that the unmarshaler gives it. They are still `Equal`, but `ip[0]` can differ.

**The cause.** Earlier releases give the unmarshaler all of a binary form's bytes, so no lengths can follow it. The padding of its head says only one length for all.

**What was tried.** We refused such a turn, which [stopped an unchanged program](bug-old-addresses-fail-every-turn.md).

We then wrote each length after the form, with a third padding to say so. That passed the test, but the decoder of `79a1140c` took such a value for damaged, so its actor would stop on an older node during the upgrade.
It must be held back until cluster version 12, and a turn's encoder is not told the version, in a node or in a sandbox. That was not built, so the encoding was undone.

**Ended.** [That encoding is written from cluster version 13](../../decisions/334-storing-what-does-not-come-back.md): `TestBinaryFormTakesAddressesOfBothLengths`, `TestMixedAddressesKeepTheirLengthsOnceTheVersionHasRisen`.
