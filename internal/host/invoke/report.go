package invoke

import "regexp"

// ReportStart finds the start of Go's report of a crash in what a process has written to descriptor 2.
// It is not tied to the start of a line, since a library may have left one unfinished.
var ReportStart = regexp.MustCompile(`fatal error: |panic: |runtime: |runtime stack:\n|SIG[A-Z0-9]+: |PC=0x|goroutine \d+ .*\[`)
