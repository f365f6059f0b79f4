# An address of four bytes came back in sixteen

**Who found it.** An independent tester, as `ip_comes_back_in_sixteen_bytes`.

**How it showed.** A handler that did sums on `IP.To4()` leased 192.0.2.1, and then 0.0.0.2.

**The cause.** A word's method `Equal` judges its round trip, and that of `net.IP` ignores the length.

**The fix.** A space after the stored JSON records it. A kind of its own would have changed the schema, which nodes of the earlier release could not read. They pass over the space.

**Test.** `TestAddressKeepsItsLength`.

**Cost.** One byte.

**What is left.** Within a `ByMethods` type, or a word with other fields, `Equal` still decides.
