# Trying the manual, S3, watches and keys on real processes

**The problem.** The manual was rewritten, and import, webhooks, watches, `keys rotate` and S3's settings changed ([318](318-settings-from-amazons-library.md), 340 to 343, 348, 349, 356). Most of the manual's commands had not been run since.
A tester who wrote none of this ran them at ed697c16, on a machine whose load was between 50 and 280 on 32 cores.

## What held

| Tried | Seen |
| --- | --- |
| `keelhaul new`, the tutorial's actors and one more, three nodes with keys, `init` twice and with `--if-new` | As the tutorial says. `doctor` notes the missing zones. |
| A CSV of 5,000 rows with a byte order mark and four bad lines | 10 rows were sent, and all four lines named. `--one-header` sent 4,986 more, and the mended file the last 4. The sum was exact. |
| SeaweedFS 4.18 through a profile's `endpoint_url`, with and without a region | Backup and verification passed. A wrong key, a half-filled profile and an absent one were refused. |
| Two backups to one place, twelve times | Exactly one succeeded each time, and the place verified. |
| A restore from there | The export was the same, and all 5,000 ids were known again. The timer was kept, and an old cursor expired. |
| 16 watches and 16 senders of webhooks in each of Python and TypeScript, through a kill, a pause and the loss of two nodes of three | 11,736 events were acknowledged, 42 unknown and 165 denied. Each acknowledged one was applied once, and no denied one. Every watch had every turn in order, as had the command's. |
| Keys that 79a1140c made, rotated under sends and a watch | Refused without `--hosts`, and while a node lacked a step. All 75 sends counted once, and the old `ca.crt` was then refused. |
| Thirteen more rounds of those watches and webhooks, each with a backup to S3, a kill, a pause and a kill of all nodes | 173,125 events were acknowledged. No check failed, and every backup verified. |
| A node restarted while strangers at 250 addresses flooded its peers' ports | It had caught up after 1.2 s. |
| An `api.crt` with five days left | `doctor` and the log warned. |
| Two nodes with new run folders, and the third down | They waited, and said for whom. After `vouch --all` they served. |
| Erasure, drain and removal, a forced recovery, `calls answer`, and the examples of the HTTP API | As the manual says. |

Not tried: `disk` on a condemned disk, a parked message, and an upgrade.

## The crowd of watches is open again

[343](343-a-watch-that-asks-late.md) struck `crowd_of_watches_fails_on_a_sound_cluster`, although its own last row has failures. We ran the script unchanged.

| The client | Watches that failed, of 2,000 | Runs that ended early |
| --- | --- | --- |
| Shares four cores with the nodes and other work | 0, six times | 0 |
| Shares one core with six busy loops | 0, 0, 0, 137, 57, 678 | 2 |
| Shares one with nine | 1,425 and 1,164 | 2 |

The script threw in the runs that ended early, at a load of over 100, because one of its own sends ran out of time. In every other run each watch either saw its turn or got `Unavailable`, so none started late in silence. That half of the bug seems fixed, and the rest is listed as a refusal.
In two runs, 121 and 16 of the failures were for "too many watchers", on nodes with room for 3,072. We did not find out what held the places.

## A certificate for browsers shuts out clients that use addresses

`given_certificate_shuts_out_addresses`. The manual reaches nodes by their addresses, and says to add an `api.crt` for browsers. With one for a public name, every command that was given an address failed within seconds.
Given a name, `doctor` said nothing of it, but `keys check` and `backup` failed, since they call each node at its own URL. With a name in `--advertise-url`, both passed.

A handshake with an address has no name, and [300](300-fitting-the-platforms.md) gives those `api.crt`, for proxies that send no name and check one.

| Option | Result |
| --- | --- |
| Give a nameless caller the node's own certificate | Breaks those proxies, which work with the last release. Not built. |
| Have our clients ask for the node's own, by a name or a protocol in the handshake | Changes three clients, and does nothing for curl or Prometheus. Not built. |
| **List it, and mend the manual** | Chosen for now. It is no fix. |

The manual's `schema check --url` also failed as written, since that command reads neither `KEELHAUL_CA` nor `KEELHAUL_TOKEN_FILE`. The example now has both flags.

## Replaced tests

We read the diffs of the tests that were replaced with these changes, and with the release's. Two had become weaker, and are mended:

- For a half-filled profile, the backup's test wanted the word "half". That is also the key's id, so it would have passed had the key been used. It also no longer wanted to hear why the machine's role gave nothing.
- Python had lost the cases in which a webhook denies an event with another id or key. They are back, for a webhook that knows its pointers, as in TypeScript.
