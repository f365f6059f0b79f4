# Another cluster at an old address acknowledged a client's sends

`reused_address_takes_sends`. A node died while the client was quiet, and a staging cluster got its address. The client sent there,
and reported acknowledgements of payments that its own cluster never had.

**Cause.** A client asked an address for its cluster's id once, and requests carried none. Python and TypeScript were the same, and
would even adopt the routes of whichever cluster answered.

**Fix.** Answers carry the cluster's id in `Keelhaul-Cluster`. A client keeps the first that it sees, and names it in every later request.
A node of another cluster answers 421 `wrong_cluster` before it reads the body, and one that has no cluster yet answers 503. The check
is in `Gateway.serve`, which the express lane calls too. Callers that name no cluster are served as before. A client's very first requests name
none, so if two clusters answer those, the second's answer counts as no answer, and the send is made again in the first.

A 421 marks the address as down, and the call goes on elsewhere. But a restore founds a new cluster, often at the old addresses. A client
cannot tell that from a stranger, and it lacks turns that the client reported as saved, so the client does not follow. Once most of its
seeds have said 421, and its own cluster has been silent for 10 s, calls end with `wrong_cluster`, which says to make a new client.

**Tests.** `TestBugReusedAddressTakesSends`, `TestClientOfAReplacedClusterIsToldSo`, `TestAcknowledgementOfAnotherClusterIsNotReported`,
`TestRequestForAnotherClusterIsNotServed`, and "it keeps to the cluster that first answered" in the Python and TypeScript suites.

**Cost.** One header of under 60 bytes each way; its time was not measured. A new status and code. Programs must make a new client after a restore,
and after a development cluster is founded anew. A client whose address leads to the wrong cluster from the start still cannot know.

**Attacked.** By reading, every route that reaches a node's data passes the check, and every request of the three clients names the cluster once it is known. Nothing was found.
