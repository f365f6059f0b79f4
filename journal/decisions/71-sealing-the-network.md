# Sealing the network, not each protocol

**Problem.** Nodes talk by three means: gossip's packets, gossip's streams, and the transport.

**The obvious way** was memberlist's own keyring for the first two, and TLS inside the transport. Reading memberlist
0.7.0 and our use of it gave three reasons against:

- It encrypts with AES-GCM and random 96-bit nonces, which are good for about 2^32 messages a key. Hundreds of nodes that
  share a key, each sending tens of packets a second, get there in days.
- It reads up to 20 MiB of a stream before it can tell whether the sender has the key.
- We give it 32 places for streams, so 32 silent strangers could stop every join.

**What we did.** Both already take their sockets from `env.Network`, so one wrapper seals all three. Membership did not
change, and the transport by one line. The wrapper finishes the handshake before `Accept` returns, so strangers wait in
its lobby and not in anyone's places. Packets grow by 40 bytes.

**Each attack is also run without keys,** where it must succeed. A forged rumour that is merely malformed would
otherwise pass for one that was refused.

**A worry that did not hold up.** TLS adds a round trip to a handshake that has 1.2 s, so a lossy link should hurt more.
The first fault run with keys seemed to agree: a message waited 11.4 s under 22% loss. We then ran the same twelve
faults each way, side by side (`keelhaul chaos --only limp --faults 12 --clusters 2 --rate 100 --seed 70`):

| The longest wait in a fault, at 21% to 49% loss | Least | Median | Most |
| --- | --- | --- | --- |
| `--insecure` | 5.2 s | 5.7 s | 7.1 s |
| With keys | 3.3 s | 5.4 s | 9.4 s |

The medians agree. The spread is wider, and twelve runs cannot say whether that is TLS. The 11.4 s came before a
change to how a lossy host gives up its shards, and runs without keys had shown as much.
