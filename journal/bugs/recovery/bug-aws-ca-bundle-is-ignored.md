# `AWS_CA_BUNDLE` was ignored

**Found by** an independent tester, as `aws_ca_bundle_is_ignored`. A store with a private authority was refused.

**Cause.** Amazon's library gave the bundle only to its own client.

**Fix.** The store's client takes the authorities from that.

**Test.** `TestAPrivateAuthorityIsTrustedIfItIsInTheBundle`.

**Cost.** None. The settings for FIPS and dual-stack endpoints are still not followed.
