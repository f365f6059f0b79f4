# Pages of history that waited for a second read outgrew memory

**How it showed.** `TestSlowReadersOfALargeHistory` found 530 to 670 MiB resident under `--memory 256MiB`, against 170 before. A bisection led to the commit that added `last_erasure` to a page. It was never released.

**Cause.** The host read the page, and then queued for another bounded read, of the erasure. Hundreds of readers waited there, each with megabytes that no claim counted yet.

**Fix.** The erasure is read first. The page's barrier then shows that the host was the leader throughout. An erasure that commits between the two reads is missed, as if the request had come a moment sooner.

**Wrong guess.** The failure came on a machine with a load of 100, and looked like chance. It repeated in every run.
