# A node can vouch for any site to whoever trusts ca.crt

`node_vouches_for_any_site`. **Open.**

**How it shows.** `cluster.key` holds the authority's key, and the authority is limited to no names. `TestBugNodeVouchesForAnySite` makes a certificate for a bank from a node's files, and `ca.crt` accepts it.
It matters only where `ca.crt` is trusted for more than the cluster, as in a browser or a system's store.

**Why it is not fixed.** An authority can be limited to some names, but [the keys are made before the nodes' names are known](70-keys-and-tokens.md), and a node may be given any name later.
A fix needs the operator to state those when making or rotating keys, which is a new feature.

**What was tried.** We limited new authorities to `keelhaul.invalid`, `localhost`, `local` and `internal`. The test passed, and two others of the package failed. Clients refused nodes named
`harbour-1`, `node1.parcelwise.example` and `keelhaul-0.keelhaul.default.svc`, even when they called them by address, since one name outside the limits voids a whole certificate.
An existing cluster would so lose its clients at the second step of its next rotation. A list of forbidden names fails in the same way for whoever has nodes under a public domain.

The test's forgery is what a node does for `--api-hosts bank.example`. So while a node may be given any name, no limit can forbid the one and allow the other.

**To avoid it,** give `ca.crt` only to the cluster's clients, and serve browsers with `api.crt`.

**One node can be revoked,** though not in one step: rotate the keys, and give it none of the three. `TestANodeThatIsLeftOutOfARotationIsRevoked` shows that its gossip,
its proofs and both of its certificates are good until the third step, and refused from then on.
