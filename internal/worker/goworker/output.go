package goworker

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Go writes its report of a crash to descriptor 2, with a panic's value and each function's arguments, and the log must
// have neither. So a child's [os.Stderr] is another pipe. Its own lines then reach the log whatever words they have,
// and only what a library in C prints has to be told from a report.

// logDescriptor is that pipe, in a child.
const logDescriptor = 5

// reports is descriptor 2 in a child.
var reports = new(os.File)

// It changes os.Stderr itself, which loggers hold already, and does so before the program's own code runs.
func init() {
	if IsChild() {
		syscall.CloseOnExec(logDescriptor)
		*reports, *os.Stderr = *os.Stderr, *os.NewFile(logDescriptor, "/dev/stderr")
	}
}

// maxLastWords is enough for the top of the goroutine that crashed, which Go prints first.
const maxLastWords = limits.Crash / 2

// relayLog passes on a child's os.Stderr, and returns the last line, which may be from a log.Fatal.
func relayLog(from io.Reader, to io.Writer) (lastLine string) {
	for lines := bufio.NewReaderSize(from, maxLastWords); ; {
		line, err := lines.ReadSlice('\n')
		if len(line) > 0 {
			_, _ = to.Write(line) // a log that fails may work again
			lastLine = string(line)
		}
		if err != nil && err != bufio.ErrBufferFull {
			return lastLine
		}
	}
}

// withholdReport passes on a child's descriptor 2 up to the report of a crash, and returns the start of that.
func withholdReport(from io.Reader, to io.Writer) (report string) {
	const longestStart = 32 // of those that can come before a value
	var text []byte
	for lines := bufio.NewReader(from); ; {
		part, err := lines.ReadSlice('\n')
		text = append(text, part...)
		if start := invoke.ReportStart.FindIndex(text); start != nil {
			if start[0] > 0 {
				_, _ = fmt.Fprintf(to, "%s\n", text[:start[0]])
			}
			kept, _ := io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(text[start[0]:]), lines), maxLastWords))
			_, _ = io.Copy(io.Discard, lines) // or the child could not end
			return string(kept)
		}
		sure := len(text)
		if err == bufio.ErrBufferFull {
			sure -= longestStart
		}
		_, _ = to.Write(text[:sure])
		if text = text[sure:]; err != nil && err != bufio.ErrBufferFull {
			return ""
		}
	}
}

// Crash describes the end of a process by its status, such as "exit status 2", and by its last words.
// A line of its log may be about anything, so only the parked message gets that, which only operators see.
func Crash(status, printed string) *invoke.Failure {
	f := invoke.Failuref(invoke.Crashed, "it crashed its process (%s)", status)
	for line := range strings.Lines(printed) {
		line = invoke.Brief(strings.TrimSpace(line))
		if strings.HasPrefix(line, "fatal error: ") { // Go's own words
			f = invoke.Failuref(invoke.Crashed, "it crashed its process (%s)", line)
		} else if strings.HasPrefix(line, "panic: ") {
			f.Text = fmt.Sprintf("it crashed its process (%s, after printing %q)", status, line)
		}
		if !strings.HasPrefix(line, "runtime: ") {
			break
		}
	}
	f.Killed = status == "signal: killed"
	f.Stack = limits.Cut(status+"\n"+printed, limits.Crash)
	return f
}
