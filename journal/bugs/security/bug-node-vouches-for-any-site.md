# A node could vouch for any site to whoever trusted ca.crt

`node_vouches_for_any_site`. Fixed for new keys. Earlier ones need a rotation.

**Who found it.** A review.

**How it showed.** A certificate for a bank, made from a node's files, was accepted under `ca.crt`.

**The cause.** `cluster.key` holds the authority's key, and the authority was limited to no names.

**What failed.** Fixed limits. Clients refused nodes named `harbour-1` or `node1.parcelwise.example`, and an existing cluster would have lost its clients at its next rotation.

**The fix.** The authority's certificate has name constraints, which the operator states with `--hosts`. By default they allow only private addresses and names.
A rotation keeps the old authority's limits, or its lack of them, unless it is given `--hosts`.
One name beyond the limits voids a whole certificate. So a node refuses keys that lack one of its hosts, even before they are in use, and a rotation then stops at its first step, which can be taken again.

**Test.** `TestBugNodeVouchesForAnySite`, `TestAuthorityVouchesOnlyForItsHosts` and `TestEarlierKeysAreLimitedOnlyByARotationThatCoversEveryNode`.

**Cost.** A new cluster with other names or with public addresses needs `--hosts`, and a later node beyond those needs a rotation. A node can still pose as any host within the limits.

**One node can be revoked,** though not in one step: rotate the keys, and give it none of the three. `TestANodeThatIsLeftOutOfARotationIsRevoked` shows that its gossip,
its proofs and both of its certificates are good until the third step, and refused from then on.

**Test of what is open.** `earlier_keys_vouch_for_any_site`: `TestBugEarlierKeysVouchForAnySite` shows that keys of an earlier release stay so until `keys rotate --hosts`, and is expected to fail.

**Since then** a rotation of such keys [is refused without `--hosts`](../../decisions/356-twelve-proofs-checked.md). The old certificate cannot be recalled, which is a limit of the fault model, and the test now shows that.
