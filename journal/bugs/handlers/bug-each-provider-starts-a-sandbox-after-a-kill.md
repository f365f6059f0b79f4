# After one kill, each busy provider started a sandbox

`each_provider_starts_a_sandbox_after_a_kill`. Fixed. It came with [the fix for fatal providers](../calls/bug-fatal-provider-of-slow-service-kills-for-ever.md), and was in no release.

**Who found it.** One of our testers.

**How it showed.** A program had many busy providers, and a `Setup` that loads much memory. After one `kill -9` a node started a child for each provider, and was then killed for its memory, again and again.
With 12 providers, one node had 11 children.

**The cause.** Each provider had been given sandboxes of its own, so that a crash would name it. But a kill makes suspects of all busy providers at once, and each child repeats `Setup`.

**The fix.** Providers share one sandbox. Only the first two on a node that get a full rehearsal are set apart. A crash names a provider only if its sandbox ran nothing else.

**Test.** `TestBugEachProviderStartsASandboxAfterAKill`.

**Cost.** A fatal provider that comes after those two may share its sandbox, and is then not named by the first crash. That is in the README's known issues.
