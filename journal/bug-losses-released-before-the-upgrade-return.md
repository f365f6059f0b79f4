# Losses released before the upgrade return

`losses_released_before_the_upgrade_return`. Open; no fix has been tried. [Its script](../test/bugs/real/losses_released_before_the_upgrade_return/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

No regression: it is what is left of `restore_lists_released_mail_as_lost`, which 79a1140c has. The journal gives it as a cost; the known issues does not have it.

Harm: wrong answer. `keelhaul mail` lists as lost what the operator has made up for, so one who follows the page charges twice.

Needs: a forced recovery that lost mail, released on 79a1140c or while `--cluster-version 11` holds; the upgrade; a restore.

Promise: the count leaves out "losses that you have released before" (docs/recovered-mail.md), with no word on versions.

Seen: 3 released losses are listed again, in 2 of 2 runs. Also all 21 pairs of a drawn load, released in a mixed cluster that was held at 11. Control (released at version 12): none.

Cause (by reading): `settleLoss` writes nothing below version 12, and `Scan.Released` is in no backup.

Fix to try: on reaching 12, a shard with `Scan.Released` counts its losses once more and writes them as settled. At least say so on the page, and keep an open test.
