# Port closes before the balancer knows

`port_closes_before_the_balancer_knows`. Open; no fix has been tried. [Its script](../test/bugs/real/port_closes_before_the_balancer_knows/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: in each rolling update, plain HTTP callers behind a Service or balancer get refused connections. Nothing is lost, and a retry would work.

Needs: a balancer that learns of a stop late, as all do; callers that do not retry.

Promise: none in words. But `/readyz` is the balancer's signal, and it says 503 for only some 60 ms.

Trigger: three nodes are restarted in turn. A model of a Service drops each 1 s after its SIGTERM; that lag is an assumption.

Seen: 2 runs of 2: 67 of 1,368 and 78 of 1,687 sends had no answer. The ports closed 41 to 85 ms after SIGTERM. Control (a pause of 2 s first): 0 of 1,521.

Cause (proved by the control): the node closes its port once its shards are handed over. No flag delays that, and deploy/kubernetes.yaml has no `preStop`.

Kind: a planned stop outruns those who must hear of it.

Right result: no send fails in a planned restart.

Fix to try: go on forwarding for a few seconds while not ready, with a flag; or a `preStop` sleep in the manifest, which the script honours.
