# Two kills parked all calls of a sound service for good

`sandbox_lacks_service`

**How it showed.** `Setup` returned early in a sandbox, which so had no providers. After two kills every call of the service was parked as a crash.

**Cause.** Our own code crashed on the missing service, and that was taken for proof against the provider.

**Fix.** A child says that it lacks the code, which counts as having no sandbox: the call is made in the node.

**Test.** `TestBugSandboxLacksService`.

**Cost.** One round trip for each suspect call. A call that an earlier release has parked like this still bears its crash, so it is made only once
`Setup` provides the service in the sandbox too.

**Attacked.** It held. A provider, a handler and both kinds of read were each suspected of one, two and three kills, with sandboxes that had no code, or had the type and the service with nothing in them.
None was taken to crash. After one or two kills all ran in the node. After three the first try failed and the next, 10 s later, ran. The sandboxes were goroutines, not processes.
