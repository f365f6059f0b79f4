# A node with an absolute name could not start under new keys

`absolute_name_keeps_a_node_from_starting`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With `n1.default.svc.cluster.local.` among its hosts a node exited, and no `--hosts` helped.

**The cause.** Under an authority with limits, a certificate with such a name does not verify.

**The fix.** The last dot is dropped from `--hosts`, and from certificates under such an authority. A node that refuses keys now gives the command to type, also for a plain name such as `n1`. Name constraints cannot allow all plain names, so those must still be stated.

**Test.** `TestAbsoluteNameIsTheSameHost` and `TestRefusalOfAHostSaysWhatToType`.

**Cost.** Clients may depend on the dot, so earlier keys keep it, and `rotate --hosts` refuses until it has been taken off.
