# Parking

Mail or a timer whose handler always fails was retried every few seconds for ever, and showed only in the log and a counter.

## Where the message stays

Moving it to a queue of dead letters would consume its number, so its sender's later messages would overtake it. It stays
where it was, in the outbox or as a timer. The mark is on a row that each such turn reads anyway, and a copy is kept for the
operator. The sender's relay goes on knocking every 3 s without any handler being run, which is also how it learns of a skip.

## What counts

Only failures of the program count, five over 15 s, in the memory of one host's session. An overrun is the doubtful case:
it can be a loop in the handler, or a starved machine. We cannot tell which, so it gets 2 minutes, and every parked message
is tried again each 5 minutes. A wrong guess then costs time and needs no operator.

## Noticing a new version

The first idea was to save the program's version with the parked message. But builds from a dirty tree share a revision,
and a fix may be a flag. Every new version does mean a new process, and so a new fence. So each new host tries its shard's
parked messages once. The price is one needless try at each failover.

## Listing

There is no index over the cluster, which would have to be kept right across shards. A list asks 64 shards a page, and
names those that do not answer instead of failing. Refusals that nobody heard are filed by era, and expire with history.
