# Many large replies take a node past its memory

`large_replies_outgrow_memory`. **Open.** It breaks P82. Version 9 has it too. Nothing is lost.

**Who found it.** One of our testers.

**How it shows.** A Go client asked 100 actors for 7 MB each. Nodes with `--memory 256MiB` peaked at 375 and 449 MiB. With 1 MB replies, or with 512 MiB, they kept within it.

**The cause.** Not known. The tester suspects the retries: `screenClient` reads a whole receipt before it reserves room for its reply, for every actor of a batch at once.

**An attempt to trace it.** On four busy cores the script held in 6 runs of 6, at 228 MiB or less. It also held in 2 of 2 with 79a1140c, so that shows no fix. Profiles at the peak had one or two replies in each stage, and no pile of receipts. A later run on four cores held too, at 208 MiB.

**What is left to try.** Take a profile on an idle machine, and bound those reads by bytes. We built no fix.

**Test.** [The tester's script](../../../test/bugs/real/large_replies_outgrow_memory/run.py), which is expected to fail, and depends on real time.
