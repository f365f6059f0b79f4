# Go's workers read `--config` again

**Found by** an independent tester: `worker_rereads_the_config_file`.

**How it showed.** A node's file was edited ahead of a restart. After two kills of other nodes it started workers, and 16 of 60 invoices got the next start's tax.

**Cause.** A worker is the same command line, so it read the file for itself.

**Fix.** The node keeps the text that it has read, and gives it to each worker. A file that the program's own `Setup` reads is still read again.

**Test.** `TestGosWorkersHaveTheSettingsThatTheirNodeStartedWith`.

**Cost.** None.
