# A client's fee under an old name, inside a marshaler, was applied as zero

`convert_misses_client_body`. A body was read as whichever form ignored the fewest of its fields, and the count passed over types that decode themselves.

**Fix.** Such a type is now asked to write what it has read. A member that it does not write again may only be another form that it accepts, so each is *probed*
(`internal/schema/probe.go`): taken away, and given values of other kinds. If the type neither objects nor comes out differently, it does not read that member,
and the body does not fit it. The old form then gets its turn, and without one the client gets 400.

**Tests.** `TestBugConvertMissesClientBody`, `TestAllOfAClientsBodyMustHaveAPlace`.

**Cost.** For a body with such a type, one more decode and an encode, and up to four decodes for each member that is not written again. Not measured. A client
chooses the number of members, so the probes of one value stop at 16 MiB and 16 times its size, with a 400. One element of a list stands for another only if no value
beside the member is new (`cases.go`), or that value has already been 64 others. An unmarshaler is now given input that nobody sent; its panics count as objections.

**Attacked.** At first any eight elements stood for the rest, so in a list of mixed kinds a fee was ignored with a 200 (`TestElementsOfOneKindDoNotVouchForAnother`).
And numbers were compared by working them out, which for `1e-999999` takes milliseconds; one body can hold 100,000. Their digits are compared now (`TestVastExponentsCostNothing`).
