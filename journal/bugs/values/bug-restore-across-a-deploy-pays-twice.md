# After a restore, another release gives a call a second key

`restore_across_a_deploy_pays_twice`. **Open.** Earlier releases have it too.

**Who found it.** One of our testers.

**How it showed.** After a backup, a release moved a field of a call's request, or added one that was never set. It took ten payments. The backup was restored under the earlier release, and the ten were sent again.
The service got 20 keys, and took 18,000 cents for 9,000 booked.

**The cause.** A key is a hash that takes in the bytes of the request (`labelsOf`), and those of the client's body (`causeOf`). Each release writes them from its own structs.

**The attempt.** We hashed the request with its members sorted and its zeros left out. The test then passed. But it broke both rules of a key.

- Two different calls shared one. A debit with a nil `*int` was lost, and after the restore the message led to one with a pointer to 0. They had two keys before the change, and one with it, so the service would skip the second.
  The bytes do not tell a new field's zero from a zero that means something. The type does, but the journal has only bytes.
- It changes what is hashed for any request that has a zero, or whose fields are not in alphabetical order. So every restore across this upgrade of Keelhaul would pay twice, with no change to the program.

**No release can mend it for a cluster that exists.** Take one backup, and two histories after it: a message is taken before the deploy, or after. Released builds gave the service one key in the first, and another in the second.
The restored cluster has the same bytes in both, and can give only one key. Nor does it know what the other release's type was.

A cluster that is yet to be founded could have keys from a form that the type makes canonical. But [the lineage's number](../../../internal/base/ident/lineage.go) is all that every release's backup carries, its one spare bit is taken,
and any other pattern may be an existing lineage's. So that needs a new format of backups and a third way to make keys. We have not built it.

**Test.** `TestBugRestoreAcrossADeployPaysTwice`, which is expected to fail. It first shows that the key is the same under the release that took the message.

**Cost.** None.

**To avoid it,** tag new fields of messages and requests `omitzero`, and move none. Otherwise [send each lost message again under the release that first took it](../../../docs/backup.md#what-comes-back).

**Later.** Closed, as [entry 196](../../decisions/196-naming-calls.md) tells. The tests that are named above were replaced.
