# 580. The release of version 13, measured

## The problem

No figure on one machine in docs/performance.md was of this engine, and the rivals' were from other runs. We measured again what two sittings of half an hour allowed, and cut the rest.
The old figures are in [307](307-the-release-measured.md) and [362](362-the-default-order-measured.md). The new runs are in [version-13.jsonl](../../bench/results/version-13.jsonl): 32 cores, default settings, in turn.
Python and the cost of the metrics are of `03962789`, and the rest of `54d658b2`.

## The engine's aims

The roofline is an estimate of 30 to 39 µs an event on a deep store, without admission, fences or recovery.

| | Aim | Roofline | Today | What is left |
| --- | --- | --- | --- | --- |
| `make bench`, saturated | 300,000 at 70 µs | 30-39 µs | 219 and 230 thousand at 97 and 93; robbed, 130 at 128 | 2.4 to 3.2 times the roofline. No large part remains: [502](502-what-flat-actors-would-gain.md). |
| A deep store, saturated | 55 µs | 30-39 | **Not measured again.** [391](391-work-that-can-wait.md) had 83-113, in its variants. | Appended history and small receipts, estimated at 8 and 3 µs. |
| Its p99 at half; two thirds | 15; 25 ms | A bare majority sync, 6 ms | **Not measured again.** 391 had 33-104; 119-189. | A few bad seconds decide it. |
| Plain HTTP: uniform; Zipf | 150; 100 thousand | The socket's 24 µs, and the above | 67-84; 68-93, at 116-155 µs | Twice the rate needs half the CPU: [472](472-gathering-plain-requests.md). |
| Cold actors | 55,000 | 50-55 thousand, estimated | **Not measured.** | `bench/deep.sh` has never run at its size. |
| A timer | 40 µs, and linear | None reckoned | **Not measured again.** 502 had 65-69 for a million. | Its read from the store. |
| Kept for an id | 32 bytes and the reply | 35 in the design | 87, unchanged | Not built: [403](403-small-receipts-designed.md). |

## The best rival was not at its best

We had published 81-131 thousand for PostgreSQL with batches on uniform keys, and 76-91 on Zipf keys, and claimed over twice that on Zipf keys. **The claim was wrong.**

| Thousands a second, with batches | Uniform | Zipf | One key |
| --- | --- | --- | --- |
| 12 lanes, 32 callers, `max_wal_size` 2 GB, after the phases by HTTP | 98-126 | 103-157 | 25-49 |
| 24 lanes, 96 callers, 32 GB, straight after the fill | 154-173 | 188-224 | 48-62 |
| Keelhaul's Go client, after the phases by HTTP | 178-227 | 161-233 | 70-100 |
| Likewise on a new cluster, in the first sitting | 225-227 | 204-219 | |

Four things differ between the first two rows, and we cannot say what each gains. In single runs on uniform keys, 3, 6, 12 and 24 lanes served 47, 110, 143 and 152 thousand with 32 callers, and 48, 58, 123 and 192 with 96.
The rate was still rising at 24, so the rival may have more to give. By HTTP 12 lanes were the best, and the larger log was not tried. Plain PostgreSQL kept 128 connections, which were within 7% of the best of 32 to 256 on either kind of keys.
Every system by HTTP now has 1,024 callers in every column.

## Old against new

Saturated `make bench`, in thousands a second. `5002eb52` sends with `InOrderNew`, and the others in the default order. The first three rows are from earlier sittings, of which we have only these rates.

| Old | New |
| --- | --- |
| `df8c28be`: 178, 220, 225 | The code of `0b692a2c`: 195, 228, 225 |
| `5002eb52`: 185, 189, 212 | 155, 223, 233 |
| On a host with much stolen time: 96, 139, 150 | **53, 111, 97** |
| `5002eb52`: 207, 228, 218, at 104, 98, 100 µs | `54d658b2`: 219, **130**, 230, at 97, 128, 93 µs |

So a quiet run gains about 6%. But the new engine has the worst run of the last three rows, and 9% of the time was stolen in the 130 and none in the other five. Does it suffer more when robbed?
On two busy cores we stopped each node at random for half of its time. Old served 13, 10, 18 thousand when free and 13, 17, 14 when stopped; new 15, 18, 20 and 14, 13, 17. That is too noisy to say.
What did show is memory: the nodes' peak was 1.3-1.8 GiB against 0.7-1.0. On a host that lends memory lazily, a first touch appears as stolen time, so the new engine may cause the theft that it seems to suffer. **That is a guess, and not tested.**

## Resolving 2%

Runs in turn differ by a fifth, so [455](455-trying-the-repair-of-a-bad-release.md) could not show what the handlers' counts, the hot actors and the build's stamp cost. We ran a build without them **at the same time,** on the other half of the machine, and swapped halves.
The CPU an event still drifted from 67 to 88 µs, but both sides drifted together. Ten pairs gave +0.1 ± 2.0%, six with `top` watching +0.6 ± 2.5%, and all 16 +0.3 ± 1.4%, at 95%.

## The archive, the zone and Python

- Saturated, the archive's three pairs gained 3, 1 and 0% of rate, which is noise, and cost 0 to 4% of CPU. At 100,000 a second with a zone lost, two pairs took 158 and 165 µs against 154 and 148: up to 11% more. Its folder was on the nodes' disk, and S3 was not measured.
- The zone's return is the miss. Its median second's p99 was 569, 395, 69 and 64 ms at `03962789`, and 173, 200 and 97 at `54d658b2`. We have no cause.
- Python on Zipf keys by the Go client served 56, 27 and 18 thousand, with a p99 of 4 to 6 s, while plain HTTP held 49-55. Nobody has looked into it.

## What failed

The one run of the drill on a deep store (`--hold 90s --stored 10000000 --load 30000`) passed our script's limit of 240 s, and gave no figure. It also took the time meant for failovers and large states.
The script's filter dropped the count of wrong answers from the six runs of `make bench`, so those have none on record. All other runs in the file have 0.
