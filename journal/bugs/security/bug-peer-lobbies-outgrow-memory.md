# Strangers on the ports between nodes held memory that no share has

`peer_lobbies_outgrow_memory`

**How it showed.** 1,024 connections to each of the two ports sent 8,000 bytes of a TLS record, and stopped. They held tens of MiB, whatever `--memory` was,
so a small node that was full already went past it.

**Cause.** A [rationed](bug-stranger-memory.md) handshake still takes about 33 KiB, and these lobbies are sized by the limit on open files alone.

**Fix.** A port begins only 16 handshakes on trust. Any further caller is sent a random challenge, and gets TLS only once it has answered that with the cluster's key
([`challenge.go`](../../../internal/transport/sealed/challenge.go)). What it sends before is thrown away, and a node sends it again. At most 128 goroutines a port wait for the answers, and in a crowd they go round.
The lobbies keep their size. The same crowd now holds under 4 MiB, with the simulated network's own part in that.

**Tests.** `TestBugPeerLobbiesOutgrowMemory`, and `TestInACrowdOnlyANodeGetsAHandshake` for sound hellos, false and overheard proofs, and a far node.
The first used to count the tests' own wiretap too, which alone was over its limit.

**Cost.** While 16 handshakes are under way on a port, as after a heal, a new connection takes a round trip more, and up to 0.2 s more beside a full lobby.
It is part of wire version 2. A node of version 1 that is challenged sees a TLS error, in place of the message about versions.

**Tried, or considered.** A goroutine for each stranger left 8 MiB in stacks alone. A smaller lobby would let fewer strangers keep nodes out.
A sealed greeting without a challenge saves the round trip, but whoever overhears one can send it a thousand times.

**Attacked.** By reading only. A proof passes between nodes that are one step of a rotation apart, and each examiner ends when its listener closes. Whoever a node dials can have it answer one challenge,
and so gains one handshake, which still fails.
