# Settings as people type and save them

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Its fixes came over, but for the log of stray variables.

## The problem

A setting that is misread in silence is worse than one that is refused. A node whose `--data` has gained a line end starts on an empty folder,
and `--id $ID --dry-run` with that variable unset is a real run. We listed every input, read its parser, and tried the built programs with
CRLF, byte-order marks, UTF-16, quotes, spaces and the like. Rows marked * were found by reading the parser, and not run on the old build.

| Input | As typed | Was | Is |
| --- | --- | --- | --- |
| Names and paths | `d\r`, `"d"`, `~/d`, `data: null` | a new folder of just that name | refused |
| | `KEELHAUL_ZONE=$(ZONE)` | taken as it stood | refused |
| Any flag | `--data --log-json` | a folder named `--log-json` | refused |
| Flags that choose | `--url ""`, `--hold ""`, `dev --data ""` * | this machine; any hold; a folder that is deleted | refused |
| | `--prefix A --prefix B`, `--eq` twice * | the last | refused |
| Lists | two lines | the first line | both |
| | `--type 'a, b'` | a token for `" b"` | `a` and `b` |
| | `--api-hosts https://lb` | taken for a name | refused |
| Numbers | `010`, in flags and the connector * | 8 | 10 |
| Sizes | `0,5G` | accepted: the library drops commas | refused |
| Times, switches | `30d`; `no`, `off` * | refused | understood |
| The YAML file | a second document | ignored | refused |
| Variables | `KEELHAUL_ZOME` | ignored | logged by `serve` |
| | Kubernetes' `KEELHAUL_PORT=tcp://...` * | given to a program's own `--port` | ignored |
| Token, key, schema and cursor files | a byte-order mark, UTF-16 * | a wrong token, or "damaged" | understood |
| tokens.json | `"types": []`; a field twice; a name twice * | every type; the last; one survived `revoke` | refused; refused; all are revoked |
| An actor's key, in a command | `box-1\r` * | another actor, so that `erase` erased nothing | refused, unless that actor exists |
| The clients | `a,b` in one URL; a token's line end * | one address; in Go a bad header | understood |
| | a URL with the console's `#/`; in TypeScript `timeoutMs: "5000"` * | the path was lost; the text was joined to the time | refused |

Import files and bodies had been through this before. Of 59 forms of a CSV file and 22 of JSON Lines, a dry run misread none. It does not judge JSON's types, which only a node does.
Nor was any misread of 114 forms of the two YAML files, tokens.json, a token and ca.crt, after the change.

## Where to mend it

1. **A type of our own for each flag.** About 190 declarations to change, and the next flag would be forgotten.
2. **Rewrite the arguments before parsing.** That needs a second parser, and misses variables and the file.
3. **Wrap every flag's value once, by its type.** Chosen: `program.ReadAsTyped`. All three sources pass through it. The parsers are in `internal/base/setting`,
   which the connector and the Go client use too. The other two clients are tested against the same table, `clients/testdata/settings.json`.

An application's own flags are left alone: its `--mode 0644` may well be octal. So are flags that hold users' keys and values.

## To understand, or to refuse

- Paths and names are refused, never trimmed or expanded. A node may have run for months in a folder named `~`, and an upgrade must not show it an empty one.
- `8G` stays 8·10⁹ bytes, as in Kubernetes. `6m` stays minutes, although somebody will mean months.
- A repeated flag is in general still an override, because scripts append to a base command. Only those that choose what to act on refuse it.
- A stray variable is only logged. Nodes, the command and users' own programs share the prefix, so a refusal would stop sound nodes. The command says nothing of them, as it often runs in a node's container.

## Wrong guesses

- We first dropped empty items from lists, to forgive a last comma. A test showed why not: `--type shipment,$OTHER` with that variable unset must fail.
- We expected a duplicate YAML key to be taken in silence. The library already refused it. Reading the nodes ourselves, to find a second document, lost that check, so it is written out.
