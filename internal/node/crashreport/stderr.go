// Package crashreport keeps Go's report of a crash, which quotes messages, out of a node's log.
package crashreport

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// Go writes its report of a crash to descriptor 2, with a panic's value and each function's arguments, and so
// a message's fields. Nothing turns that off, and no Go code runs after it. So a node takes that descriptor away
// from its log, and the next process prints the report from a file, without those values.
//
// There are two such files. That in the data folder outlasts a reboot, and the spool in the run folder a failed disk.

// maxUnread is how much a spool keeps for a log that takes nothing. Older bytes are dropped.
const maxUnread = 4 << 20

// logPatience is how long a node that ends waits for such a log.
const logPatience = 5 * time.Second

// formerStderr keeps the collector from closing descriptor 2.
var formerStderr = new(os.File)

// moveStderr returns another descriptor for the same place as 2, and gives it to [os.Stderr].
var moveStderr = sync.OnceValues(func() (*os.File, error) {
	fd, err := unix.FcntlInt(2, unix.F_DUPFD_CLOEXEC, 3)
	if err != nil {
		return nil, err
	}
	place := os.NewFile(uintptr(fd), "/dev/stderr")
	if os.Stderr.Fd() == 2 {
		*formerStderr, *os.Stderr = *os.Stderr, *place
	}
	return place, nil
})

// borrowers counts this process's nodes that may have taken descriptor 2.
var borrowers struct {
	sync.Mutex
	count int
	end   func() // ends the reader of what is now at that descriptor; may be nil
}

// BorrowStderr logs what the last process has left at spool, which may be "". Until giveBack, keepCrash may
// then take descriptor 2: it is [env.KeepCrash], and also logs the last report. After giveBack a crash is the program's own.
// It changes [os.Stderr] itself, which loggers hold already, and so comes before the node's goroutines.
func BorrowStderr(spool string) (keepCrash func(path string) (last string, err error), giveBack func()) {
	place, err := moveStderr() // keepCrash reports a failure
	others, logged := splitReport(takeSpool(spool, maxUnread+env.MaxCrash))
	if others != "" {
		fmt.Fprintf(os.Stderr, "This node's last process printed before it ended:\n%s\n", strings.TrimSuffix(others, "\n"))
	}
	logReport(logged) // now, since the disk may not open
	borrowers.Lock()
	defer borrowers.Unlock()
	borrowers.count++
	keepCrash = func(path string) (string, error) {
		last, err := env.KeepCrash(path)
		if !strings.Contains(logged, last) {
			logReport(last)
		}
		if err != nil {
			return last, err
		}
		return last, withholdReports(spool)
	}
	return keepCrash, func() {
		borrowers.Lock()
		defer borrowers.Unlock()
		if borrowers.count--; borrowers.count == 0 && err == nil {
			_ = replaceStderr(int(place.Fd()), nil) // fails only if the program has closed its standard error
		}
	}
}

// replaceStderr needs the lock of [borrowers].
func replaceStderr(fd int, end func()) error {
	if borrowers.end != nil {
		defer borrowers.end()
	}
	borrowers.end = end
	return unix.Dup2(fd, 2)
}

// withholdReports passes on whatever else is written to descriptor 2, as by a library in C.
func withholdReports(spool string) error {
	place, err := moveStderr()
	if err != nil {
		return err
	}
	r, fd, end, err := newSpool(spool)
	if err != nil { // the data folder then has the only copy
		if r, fd, end, err = newPipe(); err != nil {
			return err
		}
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		passOn(r, place)
	}()
	borrowers.Lock()
	defer borrowers.Unlock()
	return replaceStderr(fd, func() {
		end()
		select {
		case <-done:
		case <-time.After(logPatience):
		}
	})
}

func newPipe() (_ io.ReadCloser, fd int, end func(), err error) {
	r, w, err := os.Pipe()
	if err != nil {
		return nil, 0, nil, err
	}
	fd = int(w.Fd())
	if err := unix.SetNonblock(fd, true); err != nil { // nobody reads during a crash, and the process must end
		return nil, 0, nil, errors.Join(err, r.Close(), w.Close())
	}
	return pipe{r}, fd, func() { w.Close() }, nil
}

// A pipe, like a spool, gives its reader no part of a report.
type pipe struct{ io.ReadCloser }

func (p pipe) Read(b []byte) (int, error) {
	defer haltIfCrashing()
	return p.ReadCloser.Read(b)
}

// haltIfCrashing never returns once Go has begun a report. So what was written to descriptor 2 before the call is no part of one.
//
// Go only asks other goroutines to stop before it prints, and one that is in a system call may run on.
// But ReadMemStats stops the world, which waits for the thread that is crashing.
func haltIfCrashing() { runtime.ReadMemStats(new(runtime.MemStats)) }

func passOn(from io.ReadCloser, to *os.File) {
	defer from.Close()
	for text := make([]byte, 256<<10); ; {
		n, err := from.Read(text)
		if n > 0 {
			_, _ = to.Write(text[:n]) // a log that fails may work again
		}
		if err != nil {
			return
		}
	}
}

// reportCause finds a panic or a signal behind a library's words that look like the start of a report.
var reportCause = regexp.MustCompile(`panic: |SIG[A-Z0-9]+: [^:\n]+\nPC=`)

// splitReport divides the last bytes that a process wrote to descriptor 2 into what others wrote, and the start of Go's report.
// A report that a kill has cut off before its stacks is in neither.
func splitReport(text string) (others, report string) {
	start := invoke.ReportStart.FindStringIndex(text)
	if start == nil {
		return text, ""
	}
	others, report = text[:start[0]], text[start[0]:]
	before, _, found := strings.Cut(report, "\ngoroutine ")
	if !found {
		return others, ""
	}
	report = report[:min(len(report), len(before)+env.MaxCrash)] // any amount before the stacks may be a library's
	if cause := reportCause.FindStringIndex(before); cause != nil {
		report = report[cause[0]:]
	}
	return others, report
}

func logReport(report string) {
	if report != "" {
		fmt.Fprintf(os.Stderr, "This node's last process crashed. Go's report, without values:\n%s", WithoutArguments(report))
	}
}

var (
	goroutineLine = regexp.MustCompile(`^(goroutine \d+) .*\[([a-zA-Z .]+)`)
	sourceLine    = regexp.MustCompile(`^\t.+\.(go|s):\d+`)
	arguments     = regexp.MustCompile(`\([^()]*\)$`)
)

// WithoutArguments keeps of a report its cause in Go's own words, and its goroutines' functions and lines.
func WithoutArguments(report string) string {
	cause, stacks, _ := strings.Cut(report, "\n\ngoroutine ")
	var text strings.Builder
	switch first, _, _ := strings.Cut(cause, "\n"); {
	case strings.HasPrefix(first, "panic: runtime error: "):
		text.WriteString(invoke.WithoutValues(first))
	case strings.HasPrefix(first, "panic: "):
		text.WriteString("panic: its value is not logged")
	case strings.HasPrefix(first, "SIG"):
		text.WriteString(first)
	case strings.Contains(cause, "\nruntime.newstack()"): // Go copies a fatal error's stacks to the file, and not its words
		text.WriteString("fatal error: stack overflow")
	default:
		text.WriteString("fatal error: the first functions below say which")
	}
	text.WriteString("\n")
	if strings.HasPrefix(cause, "panic: ") {
		report = "goroutine " + stacks // the value may have many lines
	}
	function := ""
	for line := range strings.SplitSeq(report, "\n") {
		if m := goroutineLine.FindStringSubmatch(line); m != nil {
			fmt.Fprintf(&text, "\n%s [%s]:\n", m[1], m[2])
		} else if source := sourceLine.FindString(line); source != "" {
			fmt.Fprintf(&text, "%s\n%s\n", arguments.ReplaceAllString(function, ""), source)
		}
		function = line
	}
	return text.String()
}
