# 206. An independent check of stored values and deploys

The codec, the gate and the sweep were new, and had been tested only by their authors. This check read them for what they assume, and then ran programs of its own on real processes.

## What was run

- **Types that users write,** 70 of them in one program, of which 61 start on the old release, built on 3d76f26 and on this release: embedded structs and pointers, generics, recursive types, odd keys, shopspring's decimals, Google's UUIDs, zones, raw JSON, `any`, `omitempty` and `omitzero`.
  The old build stored 77 values, each as a state, an item and a timer. A handler's view and a reader's JSON were compared after the upgrade, the sweep, a failover and the timers' mail. So were the same values written anew.
  So again after a restore. All were the same, but for the tag `store:"-"` below. Each was redelivered in another spelling, and with each other body of its type.
- **A deploy under load,** with `ByFields`, `Kinds`, `Loaded`, a `ByMethods` form that varies and states of 300 kB: a bad release, a canary with a `Migrate` and three `Convert`s, its rollback, a roll by SIGKILL, growth from three nodes to five, and a restore to other shards.
  The shards split from 8 to 32. After 8,187 sends to 300 actors, six sums in each were right, before and after the restore. A fifth were redelivered in both forms and with another amount, and all got the right answer.
- **Three releases of an enum.**

## What it found

The first four have one root: a word's meaning is in its methods, so two releases with one schema may differ.

| Find | Cause | Now |
| --- | --- | --- |
| A stored "open" was read as "held". | The enum had lost its first name, and its unmarshaler gave 0 for what it did not know. The table excused a zero that is read as zero from being written again. | No exception: it waits. So does a zero that was only renamed, as any renamed name did. |
| `schema check --url` called a rollback safe, and all its actors then got 503. | The later release had added a name to an enum. The survey read only values whose schemas differ. | The command also reads values with words. With over 1,000 of a schema it says that it cannot be sure. |
| After a renumbering, another event could get the first answer, and the same one `id_reused`. | The digest left out a zero, whatever its name. | An enum's zero is in the digest, by its name. |
| A false `id_reused` for a name that this release's enum lacks, for an encrypted string, and for a `ByMethods` form that varies only now and then. | An unreadable body, or another digest, was taken for proof. Writing the value twice was a probe, and knew only sealed types. | `id_unverified`. The second writing is gone. |
| `status` ran unmarshalers outside the quarantine, where one that ends the process would do so on every node. | The node's survey decoded its samples whole. | It applies only the table, and passes over leaves. |
| An unexported struct that is embedded under a JSON name started on 3d76f26, and was refused. | It was taken for a hidden field. | It is stored. |

The first two and the last showed on real processes. The others were found by reading, and shown by tests.

## What the fixes cost

- A release that adds an enum to a message changes its digest. So a redelivery in the new spelling, once the history has let go of the first body, gets `id_unverified` where it got the first answer.
  To keep both, the digest would have to leave out just the fields that the first schema lacked, and so the handler's side would need that schema. A wrong first answer is worse than an unverified one.
- Another event under a used id gets `id_unverified` in place of `id_reused` if its message has a part that is stored `ByMethods`. Leaving those bytes out of the digest would turn that round, and leave every respelt redelivery unverified.
- `status --check` learns of a name that an enum lacks only from requests. It did so before too, unless the schema also differed.

## What stays

- Placement knows nothing of releases: the open bug `old_node_is_given_newer_values`.
- A field that is added to a struct which is embedded by pointer makes an old host wait even while it is zero, since that may be all that shows the pointer not to be nil. The manual said otherwise, and is mended.
- `{}` and `{"z":0}` are one message if `z` lies behind an embedded pointer, and so are a raw JSON field that is missing and one that is null. That lets a client gain such a field. The manual now says so.
- A program that already had a tag `store:"-"` on an exported field, for another library, has that field zero after the upgrade, and one with the same `store` name twice does not start. Nothing can tell whose tag it is.
- A `ByFields` unmarshaler that a release makes stricter still gives `id_reused` to a respelt redelivery that it now refuses.

Not tried: typed reads, calls to services, old binary states, values of megabytes, and forced recoveries.
