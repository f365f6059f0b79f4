# One age of a doubt guarded only a batch's first send

**Found by** an independent tester: `one_doubt_guards_only_a_batchs_first_send`.

**How it showed.** A batch was retried after the retention, with one number in `Keelhaul-Doubt-Seconds`, as the manual had it. Nine of ten fees were applied twice.

**Cause.** The header is a list, and missing numbers counted as zero.

**Fix.** In a batch of JSON, a single number is for every send. The Go client no longer sends a lone one for a batch.

**Test.** `TestAgeOfADoubtGuardsEverySendThatItIsFor`.

**Cost.** An earlier Go client that has fallen back to JSON may have new messages refused with 410, beside one whose doubt has outlived the retention.
