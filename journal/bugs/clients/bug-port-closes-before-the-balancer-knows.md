# A stopping node closed its port before its balancer knew

`port_closes_before_the_balancer_knows`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Behind a model of a Service that hears 1 s late, 67 of 1,368 plain sends got no answer in a rolling restart.

**Cause.** The port closed as soon as the shards were handed over, 41 to 85 ms after SIGTERM.

**Fix.** For `--stop-delay` a stopping node fails `/readyz` and passes requests on. In the last second each answer closes its connection. The image and the unit's settings have 5 s, and the manifest also sleeps 5 s before SIGTERM. The bare program has no delay: only the operator knows whether there is a balancer, and its time.

**Test.** `TestAStoppingNodeServesUntilItsBalancerKnows`. It has not been tried on Kubernetes.

**Cost.** A stop takes 5 s longer, and 10 s on Kubernetes, which must be 1.30 or later.
