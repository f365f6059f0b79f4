# Bodies that swell as they are decoded took a node past its `--memory`

`bodies_swell_past_memory`. 150 clients sent manifests of 1 MiB whose lines were `0,0,0,...`. Each got 400, but three nodes with `--memory 256MiB` reached
303 MiB with 3 threads, and 545 MiB with 16. Lines of `{},{},...` did the same.

**Cause.** A turn claimed four times its body's length. But every two or three bytes of such a body make room for a whole struct, whether or not it then fits.

**Fix.** The host counts the elements in a client's body, and claims room for each at the size of the largest that the message's type has (`schema.DecodedSize`).
The same floods now peak at 218 MiB. Floods of one long unknown field, of 100,000 unknown fields, and of such batches stay under 210.

**Tests.** `TestABodyIsChargedForWhatItDecodesTo`, `TestDecodedSizeCountsWhatIsMadeRoomFor`.

**Cost.** One scan of a body of over 1 KiB, if its type has a list, a map, a pointer or an unmarshaler. Not measured. Fewer bodies with many small elements run at once.

**What is left.** One body is always let through, so a message whose elements are very large structs can still take much memory. Mail and states are charged by their length.
That is the open bug [`one_body_outgrows_memory`](bug-one-body-outgrows-memory.md).
