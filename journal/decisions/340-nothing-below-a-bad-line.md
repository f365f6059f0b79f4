# `import` sends nothing below a bad CSV line

**The problem.** Two CSV files are joined, and the second's header, `crate,20ft rate`, reads as a bad row of the first. The rows below it were then imported into the first file's fields, such as `cents`. A tester found new forms of this after each fix.

| Option | Result |
| --- | --- |
| Stop at a bad line that looks like names (as released) | Two rounds of rules. `crate,ref,` still passed, since it has the form of the commonest bad row. |
| Stop reading at the first bad line | Safe, but a file with ten bad lines takes ten runs to mend. Not built. |
| **Send nothing below it, and go on listing bad lines** | Safe, and one run shows all that must be mended. |

The third needs no rule about what a header looks like, so `mayHeadRows`, `couldBeNames` and the bad line's part of `mayBeHeader` are deleted. With `--skip`, the lines just above the first bad one are held back too, since they could be the second file's title.

**Cost.** A dirty file takes a second run, which repeats nothing, or `--one-header`. A row that only a node refuses does not hold back later ones, which are on their way by then.
