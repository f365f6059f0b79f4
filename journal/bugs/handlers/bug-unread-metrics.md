# Unread scrapes took a node past its --memory

`unread_metrics`

**How it showed.** 700 connections that asked for `/metrics` and read nothing took a node of 256 MiB far past that, for as long as they liked.

**Cause.** The route was outside every budget and had no deadline for writing. Each blocked scrape kept a gzip writer of 0.8 MiB.

**Fix.** The answer is made in memory, one at a time for each token, and then sent like [any other report](../security/bug-unread-answers.md): charged to its token, and given up after 30 s.

**Test.** `TestUnreadMetricsAreBoundedAndCrowdOutNoSend`. **Cost.** Scrapes with one token take turns.

**Attacked.** The test fails with the fix undone, and the first case holds. Reading found nothing more.
