# A list of states passed over `?prefix=`

`states_list_ignores_its_prefix`, found by an independent tester. `GET /v1/states/TYPE?prefix=eu-` answered 200 with every actor. The manual called it "the same list" as one that takes a prefix.

**Cause.** That route has no prefix, and most listings passed over any parameter that they did not know. So did `/v1/calls?service=` and `/v1/parked?actor=`.

**Fix.** Each listing names its parameters in the table of routes, and one check refuses any other, or one that is repeated. The search of turns and the indexes already did.

**Test.** `TestAListingPassesOverNoParameter`.

**Cost.** A caller that adds parameters of its own to a listing now gets 400. A parameter that a later release adds to one must wait for the cluster's version.
