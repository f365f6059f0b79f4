# A rotation with --hosts cut off the clients of earlier nodes

`rotation_with_hosts_cuts_off_old_nodes_clients`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With one name missing from `--hosts`, no client trusted a node of 79a1140c after step 2.

**The cause.** Only new nodes compared the keys with their hosts.

**The fix.** Before each step, the command compares the new keys with the certificates that the nodes have issued for themselves. It refuses, and gives the whole `--hosts`.

**Test.** `TestRotationNeedsTheHostsOfEveryNodesCertificate`.

**Cost.** None. With `--unchecked`, or through a proxy that ends TLS, it sees no such certificate, so the nodes must be upgraded first.
