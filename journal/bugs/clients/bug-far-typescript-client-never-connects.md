# A far TypeScript client never connected

`far_typescript_client_never_connects`.

**Who found it.** One of our testers.

**How it showed.** With TLS and a round trip of 750 ms, every send ended in `Unknown`.

**The cause.** One time-out of 2 s covered both handshakes and the answer, and its end destroyed the connection. So each attempt began again, and needed three round trips.

**The fix.** `trusting` reports each handshake that is done, and the time-out starts anew, though never beyond the call's own.

**Test.** "the handshakes of a far node are not silence, and still end at the call's time-out".

**Cost.** A node that accepts a connection and then stalls is left up to two round trips later.

**What is left.** The built-in `fetch` does not report its handshakes. With it, a far client gets through only once it has [measured the distance](bug-far-client-never-connects.md#python-and-typescript).
