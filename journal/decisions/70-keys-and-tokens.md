# Keys and tokens

**Problem.** One command must make all that a cluster needs, before anyone knows its addresses or its size, and all
of it must be replaceable while the cluster runs. These choices were argued, not measured.

**One secret for all nodes, which issue their own certificates.** The usual way keeps the authority's key offline and
gives each node a certificate. That needs the addresses beforehand, which a pod does not have, and a renewal for
every node. And it would protect little: any node may be given any shard, and the gossip key is shared anyway. The price
is that no single node can be revoked, only all keys rotated, and that a browser should not trust our authority.

**No dates between nodes.** The simulator steps clocks by days, and the promises say that no clock matters. A certificate
that expires would make one matter. Only the API's certificate has dates, and it is issued afresh daily.

**Hashes in a file, not signed tokens, and not the directory.** A signed token needs no distribution, but revoking one
does, so the file would be there anyway, beside a parser. Tokens in the directory would spread by themselves, but `init`,
`vouch` and `recover` are needed just when there is no working directory. The price is that the operator copies a
file; `keelhaul keys check` shows whether that is done.

**Three steps.** With two, a node that used the new key would meet one that did not accept it yet. The last step must
also cut open connections, or a thief need only stay connected, so each read checks that the peer's authority is still
in force. `TestKeysRotateUnderLoad` spreads each step over 18 s of virtual time: of 5,195 sends none was left uncertain,
and the slowest took 61 ms.

**A route is for admins unless it says otherwise.** Routes were being added while this was written. A forgotten
declaration then shows as a 403, not as a hole.

**What we found in the log.** "A handler failed" printed the panic's value, and errors from decoding a state, either of
which can quote a message. We saw it on reading the code. It now names only their types, and the sender gets the text.
