# A session in parts

`journal.Session` had 151 methods and 32 fields, and each method could reach every field. A turn, a feed's reader and a recovery's scan all went through one type.

We listed what each method touches, and cut where the lists did not meet. Only four things tied the cold code to the path of a send:

| Tie | Now |
| --- | --- |
| Settling an entry updated the feed's tail and the saved schemas. | Both are `observer`s of the `Appender`. |
| A turn that erases emptied the tail and woke the background work. | The `Activator` is given one function. |
| A turn that writes an old value reopened the sweep. | It is given that job's progress alone. |
| The fence declared the indexes. | `Fence` calls `Indexing`, once all parts are made. |

[The host's page](../../docs/internals/host.md) lists the parts. The largest has under 30 methods. No golden file changed.

**What we did not do.** The review asked for packages. The parts share the rows' keys and kinds, which would all have had to be exported, so they are types in one package.
`Session` embeds them, so that its callers, which were being changed at the same time, still compile. The compiler therefore keeps a part from its siblings,
but does not keep the host from any part. The next step is to give the host's `outbox`, `timers` and `scan` only the part that each needs.

`host.shard` still embeds `*Host`, and `job` is still one type for seven kinds of work.
