# A retry that could not be read was called another message

`unreadable_retry_is_called_reused`.

**Who found it.** An independent tester.

**How it showed.** An applied message came again with `1.0` for its integer 1, as a sender that holds numbers as floats writes it. It got `id_reused`, which asks for a new id. A sender that mended the body and took one paid twice. After a failover the same retry got `id_unverified`, as the docs say.

**The cause.** [If the same process had read the first body](bug-stricter-unmarshaler-calls-an-id-reused.md), the host took one that it could not read for another message. That proves another spelling, and not another value.

**The fix.** That case is deleted. A body that cannot be read gets `id_unverified` with the first answer, unless the message has another name.

**Test.** `TestRedeliveries`, in its case "one release".

**Cost.** A really different body that cannot be read gets `id_unverified` too. Both are 409, and apply nothing.
