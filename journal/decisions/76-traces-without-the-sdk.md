# Traces without the SDK

Whatever Keelhaul imports, every user's program links, whether it traces or not. We built a program with `net/http`,
protobuf and Prometheus, and then added OpenTelemetry's SDK 1.48 and its HTTP exporter:

| | Size | Modules |
| --- | --- | --- |
| Without | 12.8 MB | 9 |
| With | 21.5 MB | 28, among them gRPC and its gateway |

The HTTP exporter brings gRPC with it. The SDK also carries its context in a `context.Context`, and ours
lies in the journal. So we wrote the small part of OTLP's JSON that we need, against the habit of using a library. What is
lost is the `OTEL_*` variables, protobuf, retries and custom headers; a collector beside the node supplies the last three.

The risk of a private encoder is that only its own test agrees with it. So the test runs the OpenTelemetry Collector's real
receiver, from a module of its own that users never download.

A turn's span replaces the traceparent that the turn journals. That one assignment makes mail, timers and calls its
children, also after a failover. The sampled bit travels with it, so only the first node decides.

## What it costs

Unused, it is a nil check, and a test holds it to no allocation. A span takes 3.6 µs to make and encode
(`go test ./internal/tracing -bench Span -cpu 1`), and an event has two or three. With
`keelhaul bench --rate 10000 --duration 6s` on three nodes, in µs of CPU an event:

| No collector | `--trace-sample 0` | 0.01 | 1 |
| --- | --- | --- | --- |
| 432, 545, 443 | 661, 483, 591 | 596, 412, 521 | 408, 468, 538 |

That is the noise of a machine at a load near 60, and shows nothing but that the cost is not large. The node whose count we
read dropped no span in any run.
