# After a restore, some repeated calls had new keys, and a new one had an old key

`call_keys_drift`. These are four gaps in [making a call's key from its cause](../recovery/bug-restore-pays-twice.md).

| How it showed | The cause | The fix |
| --- | --- | --- |
| A message that starts a repeating timer from now came again, and every instalment was paid twice. | A beat's cause held its due time. | It holds no time. |
| A turn sent the same messages or questions in another order, as a range over a map does, and all were paid twice. | Those of one name were told apart by the order of sending. | They are told apart by the order of their bodies. |
| An id that the restore had lost was used for another message, with an equal request. The provider took it for a repeat, and nothing was paid. | A client's message was known by its id alone. | Its name and body count too, as they do for 409. |
| Mail came again while its first call was open, as it can after a forced recovery, and was paid twice. | The second call got a random key, so as not to replace the first's sequel. | It has the same key. Its exchange's id is that key, `~` and its position. |

**What is left.** A message that comes again starts its timers again, so as many of their calls as the old cluster made have old keys. That is right for a payment.
But a service that is polled with equal requests, and remembers keys, gives its old answers to those: put the time into such a request.

**Tests.** `TestBugCallKeysDrift`, `TestBugMailThatComesAgainKeepsItsKey`.

**Cost.** A turn with mail or timers sorts them, with two small allocations for each kind, and a client's takes four more SHA-256 blocks or so and hashes its body again. Not measured. No format changes.

**Attacked.** An independent reviewer ran what is left, and a restored timer that counts its beats. Three stories [paid twice](bug-restore-mismatches-calls.md), and are fixed. One is [an open bug](../recovery/bug-restore-repeats-beats.md).
Reading found no way for two calls to share a key without a restore or a recovery. The tests fail with any of the four fixes undone.
