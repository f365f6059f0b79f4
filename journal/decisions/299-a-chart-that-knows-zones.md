# A chart that knows zones

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). The chart came over with changes, which [348](348-the-release-brought-over.md) has: a Job founds the cluster, and the certificate has fewer names. The run on a control plane was before those.

## The problem

The manifest asked for zones with `ScheduleAnyway`, and took `--zone` from a label that most clusters did not put on pods. With more than three nodes, one zone could
then hold two replicas of a shard, and nothing said so. Its certificate had two of the four forms of the Service's name, and no pod's.

## The options

A node must learn its zone before it joins.

| Option | For | Against |
| --- | --- | --- |
| A StatefulSet for each zone, with the zone as a constant | Any Kubernetes. | Each rolls by itself, so `helm upgrade` stops a pod in every zone at once. A disruption budget does not hold updates back. |
| The node, or an init container, asks the API about its machine | Any Kubernetes. | A cluster-wide role, a token in the pod, and a client in every user's program or a second image. |
| The label that Kubernetes copies to a pod as it binds it | No rights and no code. | On by default only from 1.35 (KEP-4742). |

We took the third; the others were not built. What made the old manifest unsafe was its silence, so now the chart refuses an older Kubernetes unless `spread=machines`
is stated, and `serve` refuses an empty `--zone`. The spread is hard, with `minDomains: 3`, because a volume ties a pod to the first zone that it gets.

No hook runs `init`. A cluster that has lost its volumes must wait for a restore, and not found itself anew. The price is that the first install cannot use `--wait`.

`deploy/kubernetes.yaml` is the chart's output. `make test` runs its arguments as real processes without helm; where there is one, a test compares the two.

## One run on a control plane

Helm 4.2.0, and the real etcd, API server, scheduler and controllers of Kubernetes 1.34.3, the newest at hand, with `PodTopologyLabelsAdmission` on and the chart's version check lowered to match.
The namespace enforced the `restricted` standard. A script stood in for the kubelets and the Service: it ran each pod's arguments as a process, probed it, slept for its
`preStop`, and dropped it from the Service 1 s after its end began. So no container, DNS, mounted volume or network policy was tried.

| Step | Result |
| --- | --- |
| The chart as it is | Refused, naming 1.35. |
| Six pods on six machines in two zones | Two ran, and four waited. |
| A third zone is added | Two in each zone, and `status` has each node's. |
| A new image | One pod at a time, 195 s in all. |
| Two evictions at once | 201, then 429. |
| A build that exits at once | The update stopped at its first pod. `helm rollback` replaced that; we had expected to have to delete it. |
| Sends through the last three steps, never retried | 128,933 on kept connections and 17,648 on new ones, all 200. |
