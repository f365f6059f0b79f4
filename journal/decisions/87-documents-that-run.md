# Documents that run

**The OpenAPI document was valid, and wrong.** The Go validator in our tests passed it. We gave it to four more tools:

| Tool | Verdict |
| --- | --- |
| openapi-spec-validator 0.9 | Valid. |
| openapi-typescript 7.13 | Generated types, with no warning. |
| openapi-python-client 0.29 | Generated a client, with no warning. |
| Redocly's linter | 46 errors: no `servers`, and no `security` for the operations. |

The hand-written base did ask for a token. But it passes through a Go struct that had no field for `security`, so the
served document said that none was needed. After the fix the linter finds no error. Its 56 warnings are about style:
errors are a `default` response and not `4XX`, the schemas of actors' own messages are unreferenced, and there is no
licence. The generated Python client then sent, was refused, and read state and history on a running cluster. A test now
compares the document with the gateway's table of routes, both ways; it found none missing.

**The tutorial is its own test.** The other way was to keep a program in `examples/` and quote it, but then the commands,
the module file and the output go unchecked, and those are what a newcomer meets first. So `test/tutorial` reads the
page, saves each Go block, runs each command in an empty folder, and compares what it prints. It takes 16 to 27 s, and
passes with no network once `go mod download` has run.

Writing it showed two faults in `dev`. Its second and third nodes had random ports, so no page could say where to turn
when the first is killed; they now take the next ports if those are free. And it did not print a restarted node's PID, so
a node was easy to kill only once.

One trap is left. A misspelt field in a body is ignored, as it must be while old and new programs run side by side. So
`{"drivr": "bob"}` is refused for an empty key, and not for its spelling.
