package sandbox

import (
	"bufio"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Go writes its report of a crash to descriptor 2, with a panic's value and each function's arguments, and so
// a message's fields. Nothing turns that off, and no Go code runs after it. So a node takes that descriptor away
// from its log, and the next process prints the report from a file, without those values.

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
}

// BorrowStderr lets [KeepCrash] take descriptor 2 until giveBack, after which a crash is the program's own.
// It changes [os.Stderr] itself, which loggers hold already, and so comes before the node's goroutines.
func BorrowStderr() (giveBack func()) {
	place, err := moveStderr() // KeepCrash reports a failure
	borrowers.Lock()
	defer borrowers.Unlock()
	borrowers.count++
	return func() {
		borrowers.Lock()
		defer borrowers.Unlock()
		if borrowers.count--; borrowers.count == 0 && err == nil {
			_ = unix.Dup2(int(place.Fd()), 2) // fails only if the program has closed its standard error
		}
	}
}

// withholdReports passes on whatever else is written to descriptor 2, as by a library in C.
func withholdReports() error {
	place, err := moveStderr()
	if err != nil {
		return err
	}
	r, w, err := os.Pipe()
	if err != nil {
		return err
	}
	defer w.Close()
	go passOn(r, place)
	fd := int(w.Fd())
	if err := unix.SetNonblock(fd, true); err != nil { // nobody reads during a crash, and the process must end
		return err
	}
	return unix.Dup2(fd, 2)
}

// passOn copies all lines but those with which a report begins. Go stops every goroutine, and so
// this one, before it prints the rest. Hence what follows such a line here is no part of a report.
func passOn(from, to *os.File) {
	defer from.Close()
	for lines := bufio.NewReader(from); ; {
		line, err := lines.ReadSlice('\n')
		if !beginsReport(line) {
			_, _ = to.Write(line)
		}
		if err != nil && err != bufio.ErrBufferFull {
			return
		}
	}
}

func beginsReport(line []byte) bool {
	return hasPrefix(string(line), "fatal error: ", "panic: ", "runtime: ")
}

// KeepCrash is [env.KeepCrash], with the file in place of the standard error. It prints the last report there, without its values.
func KeepCrash(path string) (last string, err error) {
	if last, err = env.KeepCrash(path); last != "" {
		fmt.Fprintf(os.Stderr, "This node's last process crashed. Go's report, without values:\n%s", WithoutArguments(last))
	}
	if err != nil {
		return last, err
	}
	return last, withholdReports()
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
		text.WriteString(withoutValues(first))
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
