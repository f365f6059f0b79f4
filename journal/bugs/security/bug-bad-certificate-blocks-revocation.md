# A bad certificate for the API held back every revocation

`bad_certificate_blocks_revocation`.

**Who found it.** One of our testers.

**How it showed.** By reading, and then in a test. With an `api.crt` that did not match its key, or an `api.key` that the node could not read, a revoked token stayed good, and a rotation stood still. The log and `keys check` said so.

**The cause.** A node took its four files as one, and kept all the old ones if any was bad. But others renew the certificate, on their own schedule.

**The fix.** The certificate is read and checked apart. If it is bad, the node logs that, keeps the last good one, and takes the other files. A node still does not start with a bad one.

**Test.** `TestBugBadCertificateBlocksRevocation`.

**Cost.** None.
