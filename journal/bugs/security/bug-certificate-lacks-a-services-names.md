# The manifest's certificate lacked two names of its Service

`certificate_lacks_a_services_names`. Fixed.

**Who found it.** A review.

**How it showed.** By reading: a client of `parcelwise.NAMESPACE` or `parcelwise.NAMESPACE.svc.cluster.local` could not verify a node.

**Cause.** `--api-hosts` had two of the four names.

**Fix.** It has all four.

**Test.** `TestTheCertificateHasEveryNameOfTheService`.

**Cost.** None.
