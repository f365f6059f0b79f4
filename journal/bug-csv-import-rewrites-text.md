# Csv import rewrites text

`csv_import_rewrites_text`. Open; no fix has been tried. [Its script](../test/bugs/real/csv_import_rewrites_text/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: wrong answer (a text is changed, with exit 0, and its id is used up: the true event then gets 409 `id_reused`)

Needs: plain use: a CSV cell with a CR LF inside its quotes, such as an address from a web form. Or UTF-16 with half an emoji

Promise: For a string, a cell is "its text"; a line "saved in another form counts as applied before"; an event that comes by two ways counts once (docs/bulk.md)

Seen: "Quay 7\r\nRotterdam" is applied as "Quay 7\nRotterdam", and the same event by HTTP gets `id_reused`. Half a surrogate pair is applied as U+FFFD, where HTTP gives 400.

3 of 3 runs. With `--control` the break is LF alone and the emoji whole, and both arrive unchanged.

Cause (by reading): Go's `encoding/csv`, in `rows` (internal/ops/bulk/csv.go), drops the CR of every CR LF, within quotes too. `unicode.BOMOverride`, in `Open` (file.go), replaces bad UTF-16.

Fix to try: read quoted cells byte for byte, and call a line with bad UTF-16 bad. Mind that a file which this release has imported would then get `id_reused` on a second run.
