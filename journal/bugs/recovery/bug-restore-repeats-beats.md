# After a restore, later beats are taken for the ones that were lost

`restore_repeats_beats`. **Open.**

**How it shows.** A timer collects a rent for each minute, with the same request each time. Three are paid after the backup. After the restore, the next three beats have their keys, and the bank takes nothing for them.
The bank and the actor agree on three rents, but six minutes have passed. A poll of a service that remembers keys would get three old answers. `TestBugRestoreRepeatsBeats` shows it.

**The cause.** [The nth beat has the nth key](../calls/bug-restore-mismatches-calls.md).

**Why no choice of key mends it.** `TestBugCallKeysDrift` has a timer that collects three instalments. It is set by the same call, and fires at the same times with the same requests, before the restore and after it.
There the bank must take three in all, and here six. Only the application knows whether a beat means "the second instalment" or "March", and no key can be both old and new.
Keys by due time, and then keys by the beats missed, were both built. They gave the rent new keys, and [had the instalments paid twice](../calls/bug-call-keys-drift.md). We keep the choice under which nobody is debited for what the actor has not booked.

**To avoid it,** put the period into the request of a rent or a poll. A key is made from its request too.

**Attacked: why not park the beats?** An operator could choose between the old key and a new one, which the cluster cannot. But nothing says how many beats were lost, or that any were, so every repeating timer that calls or sends would stop after every restore
until someone had judged each beat that might have fallen since the backup. That includes the instalments, which are right as they are, and which `TestBugCallKeysDrift` requires to go on. We did not build it. The argument that no key is right for both stands.

**Later.** Closed, as [entry 196](../../decisions/196-naming-calls.md) tells. The tests that are named above were replaced.
