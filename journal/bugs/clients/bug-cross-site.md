# Any web page could operate a cluster without keys

`cross_site`

**How it showed.** A POST of `text/plain` from another site applied a batch, and drained a node. `dev` has no keys.

**Cause.** A browser sends that to any address without asking, and the gateway looked at neither its origin nor its `Host`.

**Fix.** Without keys, a browser's request gets 403 if `http.CrossOriginProtection` objects. Against DNS rebinding, its `Host` must also be an address,
a name without a dot, under `.localhost`, or one of the node's own, as from `--api-hosts`. Health checks and the console's static files are exempt.

To check every caller's `Host` would break load balancers, so only browsers are checked. They are known by `Origin`, by `Sec-Fetch-Site`, or by
`Accept-Language` without the `Sec-Fetch-Mode` that Node.js sends with it. Every POST from a page has `Origin`. For a rebound page's reads we
rely on browsers sending `Accept-Language` whatever the page says, and have not tried that in each.

The page on monitoring also told readers to have their browser trust `ca.crt`, with which any node can pose as any site. It now says not to.

**Tests.** `TestBugCrossSite`, `TestWithoutKeysOnlyBrowsersAreHeldToTheNodesNames`.

**Cost.** A browser, or a program that sends `Accept-Language`, that calls a node without keys by a dotted name needs that name in `--api-hosts`. The 403 says so.

**Attacked.** Chromium, with a name rebound to a real node, was refused on all 18 tries: `fetch` with `Accept-Language` empty or posing as Node.js, `no-cors`, XMLHttpRequest, EventSource, a worker, a frame, and a POST from another site. Python's `urllib` and the two clients were served. No other browser was tried.
