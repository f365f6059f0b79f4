# Fitting the platforms

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Its fixes for stops, removed nodes, names and S3's rights came over. Its code for encryption in S3, clients' proxies and OpenTelemetry's variables did not.

Reports about other systems suggested faults in how ours meets balancers, proxies, S3 and collectors. Scripts on real processes showed three, and reading the code the rest.

## A stop outran its balancer

A node closed its port 41 to 85 ms after SIGTERM. Behind a model of a balancer that hears 1 s late, 67 of 1,368 and 78 of 1,687 plain sends got no answer.

| Option | Verdict |
| --- | --- |
| A `preStop` sleep | 0 of 1,521 with 2 s. It serves only Kubernetes, since `/readyz` passes meanwhile, and kept connections are still hung up on. |
| `--stop-delay`: hand over, fail `/readyz`, go on forwarding, and in the last second end each connection with an answer | Serves every balancer. Not measured by itself on real processes. |
| That delay by default | Only the operator knows the balancer's time. Our clients retry, and every stop of all nodes would be longer. |

The unit and the Docker line have a delay of 5 s. The chart has the sleep, and then a delay of 1 s for kept connections; [299](299-a-chart-that-knows-zones.md) has their result together.

## A removed node that returns

A StatefulSet gives a new pod the volume of one that was scaled away. `doctor` said "4 of 3 nodes" and "Nothing is wrong" at a member, and blamed the network at the node. The table had the
fact all along, so the status now lists such nodes. The chart could delete the claim at a scale-in, but a mistaken one would then destroy a majority of disks.

## Names

`api.crt` replaced the node's certificate for every name, also `localhost` and a Service's, which no public authority signs. The name in the handshake now chooses. Without one, as for an
IP address, `api.crt` stays: a proxy may send no name and check one all the same. A port in `--api-hosts` went into the certificate, where nothing could match it, and is now refused.

## S3

Without `s3:ListBucket`, a missing object is a 403. A backup now takes that for "cannot see", and leaves the decision to its conditional write. A role that cannot read at all fails at its first part,
whose size is read back, and so before any manifest. A restore does not call a hidden file damaged. Encryption is asked for in the place, since Amazon's tools have no variable for it. All this ran on mocks.

## Proxies

We believed that the Go client read `HTTPS_PROXY`. Only the command line did. `http.Transport.Proxy` would have taken the handshake from the dialer that follows key rotations, so each client
makes the tunnel itself. Python's rules for `NO_PROXY` lack ranges, and clients call nodes by address, so all follow Go's, and one table tests them. It caught our first port taking the end of `::1` for a port.

## OpenTelemetry's variables

A bad one is logged and ends the export, but not the node, since a platform may set them for all its programs. The default share stays 0, where the SDKs trace everything.
