# Strangers on the ports between nodes hold memory that no share has

`peer_lobbies_outgrow_memory`. **Open.**

**How it shows.** 1,024 connections to each of the two ports send 8,000 bytes of a TLS record, and stop. They hold 66 MiB of live heap and stacks, whatever `--memory` is,
so a small node that is full already goes past it. `TestBugPeerLobbiesOutgrowMemory` shows it.

**The cause.** A [rationed](bug-stranger-memory.md) handshake still takes about 33 KiB, and these lobbies are sized by the limit on open files alone.

**Considered, and not built.** A lobby admits as many connections a second as it has places. So a smaller one lets fewer strangers keep nodes from connecting, which is worse, and a shorter
grace would close honest handshakes from afar. The likely fix is a few bytes before TLS, sealed as gossip's packets are, so that a stranger costs only a goroutine. That changes the wire protocol.
