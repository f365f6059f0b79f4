# `actortest` admitted a release that a cluster refuses

`actortest_admits_a_changed_request`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A release renamed a field of a service's request. Its test passed, and its node was refused.

**The cause.** `Deploy` judged the types, and nothing judged the providers.

**The fix.** `Provide` and `Deploy` both pass the gate.

**Test.** `TestProviderIsJudgedAsOnACluster`.

**Cost.** None.
