# A proxy that tidied paths led requests to another actor

`rewritten_path_reaches_another_actor`.

**Who found it.** One of our testers.

**How it showed.** Behind nginx with a path in `proxy_pass`, a send to the key `eu/../victim` or `/victim` was acknowledged, and applied to `victim`. Reads showed that actor too.

**The cause.** The address of a single send, a read or a watch was only in the path. The proxy decoded `%2F`, and resolved the result as it would a folder.

**The fix.** Where a path has escapes, the three clients, the command and the console repeat it in `Keelhaul-Path`. A node answers 400 if the segments differ, and says what to change at the proxy.

**Test.** `TestAllClientsAreToldTheTruth`, "behind a proxy that tidies paths".

**Cost.** One more header on such requests. Earlier nodes ignore it, and a caller with no client of ours must send it to be safe.
