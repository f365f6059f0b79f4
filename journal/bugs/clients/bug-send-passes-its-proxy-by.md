# `keelhaul send` and `get` passed the proxy by

`send_passes_its_proxy_by`

**Who found it.** One of our testers.

**How it showed.** By reading: with `HTTPS_PROXY` set, the health check went through the proxy, and the request itself did not. Where only the proxy reaches the nodes, it timed out.

**The cause.** The commands about one actor use the Go client, whose own transport knows no proxy.

**The fix.** If the environment names a proxy for any `--url`, the client is given a transport that uses it.

**Test.** `TestBugSendPassesItsProxyBy`.

**Cost.** Through a proxy, a send that could not connect counts as in doubt.
