# A lease on the archive

## The problem

Testers showed four ways to two primaries. Three took an absence for proof that there was no seal: an empty place, a new mark in one, and the word of a node that had never heard of the standby. In the fourth a paused primary woke with a finding from before its pause.
Behind those was [a known limit](525-trying-the-standby.md): a primary without its bucket never stopped, and an operator cannot tell that from a dead one.

## Options

| What lets a node host | Why not, or why |
| --- | --- |
| A read that finds no seal, forgotten at a restart or a pause | It ends the four, and leaves the limit. |
| A lease that reads renew | The standby cannot see reads. It would have to wait a whole lease after every seal. |
| A lease that a file of its own renews | The file is overwritten, and a share may show an old copy. It also needs a second race against the seal. |
| A lease that only the recorder's records renew | One node's link, a directory without a quorum or `--cut-every 10m` would stop the cluster. |
| **A lease that any record renews, and any node may repeat the newest** | Chosen. Records already compete with the seal for one name. The standby watches them, so the lease runs out while the operator is still deciding. |

## How it works

The lease lasts three minutes from before the write. The standby opens 190 s after it first saw the last record. No wall clock is compared.

Nodes ask for the lease, and are not told it. A message can lie in a socket through a pause, but a question counts from before it was asked. A lease is also void after a lapse of the majority lease, so that `--primary-is-down` is safe for a region that is only frozen.

A primary that reads the seal confirms it once every member has said that it leads nothing. With a member down it cannot, and the standby waits. Nor can one that has started since the seal, which may be a copy.
Bare `promote` has always been a dry run, so the waiting kind has a flag, `--await-primary`. It needs cluster version 14 on both sides.

## What it costs

These are from the tests, in virtual time.

| Case | Before | Now |
| --- | --- | --- |
| The primary cannot write to its bucket | It serves for ever. | `doctor` warns after 16 s, and it stops after 180 s. With `--cut-every` above a minute, up to 65 s of that may be used already. |
| All its nodes restart | It needs to read the bucket. | It needs to write to it. |
| All are paused or cut apart for 4 s | It goes on. | It needs to write first. |
| A promotion just after the primary's death | Under 1 s | 5 s, until the archive is seen to be quiet |
| The same without the operator's word | Refused | 190 s |
| Requests | | Each node asks five peers every 5 s. |

## What is left

The lease saves no turn. What a primary acknowledges after its last cut is lost as before, but that is now three minutes at most.
A false `--primary-is-down` or `--no-standby` can still give two primaries, the first for three minutes at most.
