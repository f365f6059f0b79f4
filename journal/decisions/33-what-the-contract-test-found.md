# What testing the API from outside found

`test/contract` drives real processes with plain HTTP and none of the server's types, and checks every response
against the node's own `/openapi.json`. The gateway's unit tests and fuzzers were passing when it was first run. All
three faults that it showed lay between two parts that were each right alone.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `/healthz` passed, and the next request got 503. A script that waits for health and then calls `init` would fail now and then. | The server listens before the disk is open, and turned everything else away until then. | Such requests wait up to 2 s for the node to open. |
| After one accepted send, the actor's history was 503 from then on. | The body nested 9,999 deep, just within the decoder's limit of 10,000. Inside a history it was over. | Bodies may nest 100 deep. |
| A history of twelve 1 MB turns timed out after 60 s. | The bodies were all `<`, which `json.Marshal` writes as six bytes. The page outgrew the 64 MiB that a call between nodes may carry. | Documents are encoded without escapes for HTML. |

The first showed up by itself. The other two were guessed from reading the router, and seen to fail before they
were fixed.
