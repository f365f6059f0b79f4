# A node whose workers hung at their start kept its shards

**Found by** an independent tester: `worker_that_hangs_at_its_start_keeps_shards`.

**How it showed.** With no worker left, the node passed `/readyz` and answered nothing for 60 s.

**Cause.** The pool reported trouble only after a start had failed, and a start may take a minute.

**Fix.** It also does so after 5 s without any worker, until the next says hello.

**Test.** `TestAPoolWhoseWorkersHangAsTheyStartSaysSoInSeconds`.

**Cost.** A node that loses all the workers of a program that takes over 5 s to load hands its shards over meanwhile.
