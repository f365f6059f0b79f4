# A stricter release called a redelivery's id reused

**Fixed.** `TestRedeliveryThatAStricterReleaseCannotReadIsUnverified` in `internal/host`.

A release whose unmarshaler took `{"Cents":"900"}` applied that message. The next release took only numbers, under the same schema.
The same event, sent again with other white space, then got `id_reused`. That tells its sender to use a new id, which would apply it twice.

The host argued that the first body had fitted this schema and the second did not, so they must differ. But a schema says how a value is
stored, and not which bodies give that value. This was suspected from reading, and the test showed it at once.

| Option | Verdict |
| --- | --- |
| Say `id_unverified` if the type has an unmarshaler | My first idea. It misses the release that *removes* its unmarshaler, which is the test's second case. |
| Also ask that this release can read the first body | The first may have come in the form that both take, and the redelivery in the other. |
| Always say `id_unverified` for a body that cannot be read | Right, but it gives up an answer that is certain when nothing has changed. |
| **Say `id_reused` only if the receipt has this session's token** | Chosen then, and [since given up](bug-unreadable-retry-is-called-reused.md) for the option above. |

The cost: an unreadable body under a used id gets `id_unverified`, even with no deploy. Both are 409, and apply nothing.
