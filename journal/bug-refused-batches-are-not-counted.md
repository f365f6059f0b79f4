# Refused batches are not counted

`refused_batches_are_not_counted`. Open; no fix has been tried. [Its script](../test/bugs/real/refused_batches_are_not_counted/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. `keelhaul_http_sends_total` leaves out every batch that is refused as a whole. So the critical alert `KeelhaulSendsFailing` can stay silent while half of all sends are turned away.

Needs: plain use: callers of `/v1/batch` that offer more than the nodes have memory or time for.

Promise: "`keelhaul_http_sends_total`: Sends by `outcome`. `unavailable`, `minority` and `overloaded` are the cluster's fault" (docs/monitoring.md). "Over 5% of sends are turned away or time out" (deploy/monitoring/alerts.yaml).

Trigger: three nodes of 256 MiB. For 15 s, 36 callers on links of 80 Mbit/s send batches of 4 MB, and wait 1 to 2 s after a 429.

Seen, in 5 of 5 runs. In the four whose figures were kept, the metric lacked 60% to 99% of the refusals. In one it had 42 of 3,250 (1%), where the callers had 3,092 of 6,300. In the other three, refusals of single sends took it past 5% all the same. No Prometheus was run.

With small messages and starved processors, 397,000 sends in whole batches that got 429 were missing likewise; there the others passed 5%. Control (three callers; 2 runs): no batch is refused whole, and the metric is exact.

Cause (by reading): internal/gateway/batch.go, `batch`, reaches `countSends` only after `dispatch`. A refusal by `growBulk`, `readBody` or `admit` returns before it. A single send is counted in all those cases.

docs/overload.md says that it is just batches that are refused at once. `doctor`'s and the console's rates come from the same counter.

Fix to try: count a refused batch as its sends, or as an estimate from its length, as `advise` does. Or add a rule on `keelhaul_http_requests_total{route="batch"}`; the script would then need that rule too.
