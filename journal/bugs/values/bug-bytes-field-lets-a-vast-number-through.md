# A field of bytes let a vast number through

`bytes_field_lets_a_vast_number_through`

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-long-fraction-stops-every-node.md).

**How it showed.** Sixty bodies with the rate `1e-9999999`, and beside it 300 bytes whose base64 was all digits, ended all three nodes in ten seconds.

**The cause.** The checks of a body are given a copy with small numbers. That copy had the base64 cut to 31 digits, so the message did not read it, and the checks then
wrote out the original. A `float32` that overflows in the copy, or an id with a checksum, did the same.

**The fix.** A body with a vast number is never written out. If its message refuses the copy, it is checked by reading alone: each member is probed, and the Go types say where a
null or a rounded integer is wrong. To refuse such bodies would have refused sound ones, since an id such as `12e45678` looks like a number.

That [caused another bug](bug-probes-repeat-a-slow-number.md), and has been replaced.

**Test.** `TestBugBytesFieldLetsAVastNumberThrough`.

**Cost.** Such a body is read several times for each member, within the probes' usual bound. It gets 400 if it has more members than that allows, or one that its message writes but does not read.
