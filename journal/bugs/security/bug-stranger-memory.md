# A stranger took a node to 1.7 GiB in a second

`stranger_memory`

**How it showed.** A thousand connections to each port sent all but the last byte of a 256 KiB handshake message.

**Cause.** Go's TLS gathers a whole handshake message before it looks at it, in a buffer that doubles. The lobbies bounded
connections, and not bytes.

**Fix.** Below TLS, a handshake may read 8 KiB on any port. A client can also send such a message *after* its handshake, with or
without a token, so on the API each read of plain text may take 20 KiB, a little over the largest record. Other nodes, once proved, have no ration.

The console's files, which strangers may fetch, were copied for each request. They are now shared.

**Test.** `TestAStrangersEndlessHandshakeIsCutShort`. For the ration after the handshake, `TestAStrangersEndlessMessageAfterTheHandshakeIsCutShort`.

**Cost.** A client whose handshake is over 8 KiB cannot connect. The API reads at most 20 KiB at a time; not measured.
The lobbies of the two ports between nodes were still in no share of `--memory`. With 1,000 strangers on each port, all stopping just short of the ration,
an idle node with 256 MiB went from 36 to 155 MiB (one run). So on a small node that is full already, they could still take it past its limit.

**Attacked.** Each test fails with its ration undone. A node's certificate for its peers has one name, so `--api-hosts` cannot take its handshake past the ration. The two lobbies have [a fix of their own](bug-peer-lobbies-outgrow-memory.md).
