# A rotation of the keys cut off running clients

`running_clients_are_cut_off_by_key_rotation`.

**Who found it.** One of our testers.

**How it showed.** After a rotation as the documents tell it, with `ca.crt` replaced at each step, a running client could open no new connection. `keelhaul watch` looked like that of a quiet actor.

**The cause.** Each client read the authorities once.

**The fix.** Go, Python and the watch read the file for each connection. In TypeScript, `trusting` takes a function, since it was never given a path. A file that cannot be read changes nothing.

**Test.** `TestBugRunningClientsAreCutOffByKeyRotation`.

**Cost.** A small read for each handshake. A TypeScript program must pass the function, and a Go program with a `Transport` of its own must do this itself.
