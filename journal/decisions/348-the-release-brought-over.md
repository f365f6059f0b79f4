# The release, brought over

## The problem

Nobody could install Keelhaul by a version. Its README had 6,465 words, three quarters of them known issues, and its manual about 78,000.
An engineer who tried it from the documents said that the README talked them out of it, and found that its rate for one busy actor needs a setting that their job cannot use.
The snapshot `a5e2b22b` had a short manual and a release ([297](297-a-module-of-ones-own.md) to [310](310-a-manual-for-whoever-is-on-call.md)), but of an older product: the fixes since had changed 29 pages.

## The manual

| Option | Verdict |
| --- | --- |
| Cut today's manual anew | Not tried. The snapshot's pages had been followed on real processes, and new ones would not have been. |
| Apply the later changes to the snapshot's pages | They are a sentence for each fixed bug, which is how the manual grew. |
| **Read each later change, and keep it by the rule of [309](309-a-manual-by-task.md)** | Chosen. A fact stays if a user needs it to avoid a wrong result. |

The other direction needed as much care. The snapshot's pages described proxies in the clients, `OTEL_*` variables, encryption in S3 and a console under a prefix, none of which had landed. Those sentences went.
The commands of the corrected pages were not all run again. The tutorial, the README's program, the saga, the alerts' sections and every link are held by tests.

**The figures.** Every published rate of the Go client was of `InOrderNew`. In the default order, which a source that may redeliver needs, it has 13-14 thousand a second on Zipf keys against 159-204, and 1.3-1.5 on one actor against 53-65.
The chart now has both, beside the best rival. Its ranges are of `5002eb52`, whose single runs were not kept, so it is drawn from a table of ranges. What was not measured again is marked.

## A chart that founds its cluster

[299](299-a-chart-that-knows-zones.md) left `init` to the operator, so that a cluster which has lost its volumes waits for a restore and does not found itself anew. The price was that the first install could not use `--wait`.

| Option | Verdict |
| --- | --- |
| A node founds the cluster if it finds none | That is the case that 299 feared. Not built. |
| A `post-install` hook | With `--wait`, Helm runs it once the pods are ready, and none is before `init`. Known from Helm's manual; not built. |
| **A plain Job, rendered only at an install** | Chosen. An upgrade deletes it. A second install on kept volumes must not fail, so `init` has `--if-new`. |

A tool that only renders the chart takes every run for an install, and a rollback to the first revision brings the Job back. It can then found nothing once its Secret is deleted, as the instructions say. `kubernetes.yaml` has no Job.

The snapshot put every form of each pod's name in the certificate. Keys have since been limited to certain hosts, so the nodes of a running cluster would have refused theirs.
The manifest now has the Service's four names, as before, and the Job adds one of a pod.

**What ran.** The pods' and the Job's command lines, as plain processes with keys. Each of the release's files, installed outside the clone, charged a fee once; arm64 ran under QEMU, and the image under `chroot`.
**What did not.** Docker, Kubernetes, and the programs for macOS. The control plane of 299 never saw the Job.
