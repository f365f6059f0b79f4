# A page on another port could operate a node without keys

`page_on_another_port_operates_the_cluster`.

**Who found it.** One of our testers.

**How it showed.** A page at `http://localhost:3000` posted a payment to a `dev` cluster, under a spelling of loopback to which browsers send no `Sec-Fetch-Site`.

**The cause.** To allow for a proxy that replaces `Host`, the gateway took an origin for its own if the host was among the node's names, whatever the port. Those always include `localhost`.

**The fix.** Only whole origins count, and only those that the operator has given: the names of `--api-hosts` on their usual ports, and `--advertise-url`.

**Test.** `TestBugPageOnAnotherPortOperatesTheCluster`.

**Cost.** By plain HTTP, a console behind a proxy on an unusual port can post only if the proxy keeps `Host`, or is the `--advertise-url`.
