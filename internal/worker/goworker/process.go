package goworker

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// variable is set in a child's environment. The child talks on descriptors 3 and 4,
// which leaves its standard output to the application.
const variable = "_KEELHAUL_GO_WORKER"

// IsChild reports whether this process was started by [Self].
func IsChild() bool { return os.Getenv(variable) != "" }

// Given returns, in such a process, what [Self] was given for it.
func Given() ([]byte, error) { return io.ReadAll(os.Stdin) }

func selfPath() string {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe" // which is still this program after an upgrade has replaced its file
	}
	path, _ := os.Executable() // if there is none, its first use fails
	return path
}

// SelfDigest is a digest of this executable, or zero if that cannot be read.
// Go's build id would be quicker to get, but some build systems give every program the same.
func SelfDigest() uint64 {
	f, err := os.Open(selfPath())
	if err != nil {
		return 0
	}
	defer f.Close()
	digest := xxhash.New()
	if _, err := io.Copy(digest, f); err != nil {
		return 0
	}
	return digest.Sum64()
}

// Self is the real [Launch]. It starts this executable again, with the same arguments.
func Self(given []byte) Launch {
	return func() (Process, error) { return startSelf(given) }
}

func startSelf(given []byte) (Process, error) {
	childReads, requests, err1 := os.Pipe()
	responses, childWrites, err2 := os.Pipe()
	stderr, childPrints, err3 := os.Pipe()
	defer closeAll(childReads, childWrites, childPrints)
	cmd := &exec.Cmd{
		Path: selfPath(), Args: os.Args, Env: append(os.Environ(), variable+"=1"),
		Stdin: bytes.NewReader(given), Stdout: os.Stdout, Stderr: childPrints,
		ExtraFiles: []*os.File{childReads, childWrites},
	}
	err := errors.Join(err1, err2, err3)
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		closeAll(requests, responses, stderr)
		return nil, err
	}
	p := &osProcess{
		Reader: bufio.NewReaderSize(responses, pipeBytes), Writer: requests, cmd: cmd,
		pipes: []*os.File{requests, responses}, stderr: stderr, lastWords: make(chan string, 1),
	}
	go func() { p.lastWords <- relay(stderr, os.Stderr) }()
	return p, nil
}

func closeAll(files ...*os.File) {
	for _, f := range files {
		_ = f.Close() // it may be nil, or closed already
	}
}

type osProcess struct {
	io.Reader
	io.Writer
	cmd       *exec.Cmd
	pipes     []*os.File
	stderr    *os.File
	lastWords chan string
}

func (p *osProcess) Kill() {
	_ = p.cmd.Process.Kill() // it may have ended
	closeAll(p.pipes...)
}

func (p *osProcess) Wait() *invoke.Failure {
	_ = p.cmd.Wait() // ProcessState has the outcome
	// A process that the child has started may keep the pipe open.
	_ = p.stderr.SetReadDeadline(time.Now().Add(time.Second))
	defer p.stderr.Close()
	return Crash(p.cmd.ProcessState.String(), <-p.lastWords)
}

// maxLastWords is enough for the top of the goroutine that crashed, which Go prints first.
const maxLastWords = limits.Crash / 2

// relay passes on what a child prints, up to the report of a crash. It returns that
// report or, if there is none, the last line, which may be from a log.Fatal.
func relay(from io.Reader, to io.Writer) (lastWords string) {
	for lines, crashed := bufio.NewReader(from), false; ; {
		line, err := lines.ReadSlice('\n')
		if !crashed && len(line) > 0 {
			lastWords, crashed = "", hasPrefix(string(line), "fatal error: ", "panic: ", "runtime: ")
		}
		if !crashed {
			_, _ = to.Write(line)
		}
		lastWords += string(line[:min(len(line), maxLastWords-len(lastWords))])
		if err != nil && err != bufio.ErrBufferFull {
			return lastWords
		}
	}
}

func hasPrefix(s string, prefixes ...string) bool {
	for _, prefix := range prefixes {
		if strings.HasPrefix(s, prefix) {
			return true
		}
	}
	return false
}

// Crash describes the end of a process by its status, such as "exit status 2", and by
// what it printed.
func Crash(status, printed string) *invoke.Failure {
	f := invoke.Failuref(invoke.Crashed, "it crashed its process (%s)", status)
	for line := range strings.Lines(printed) {
		if line = invoke.Brief(strings.TrimSpace(line)); strings.HasPrefix(line, "fatal error: ") { // Go's own words
			f = invoke.Failuref(invoke.Crashed, "it crashed its process (%s)", line)
			break
		} else if !strings.HasPrefix(line, "runtime: ") {
			f.Text = fmt.Sprintf("it crashed its process (%s, after printing %q)", status, line)
			break
		}
	}
	f.Killed = status == "signal: killed"
	f.Stack = limits.Cut(status+"\n"+printed, limits.Crash)
	return f
}

// Main is the whole life of a child that [Self] has started. It ends the process when
// the parent hangs up or dies, or when the heap has grown by that many bytes.
func Main(p invoke.Program, random *rand.Rand, memory int64) {
	// A signal to the whole group is for the parent, which may need this process to the end.
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// If the machine runs short first, the kernel is to kill this process and not the node.
	_ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	_ = os.Unsetenv(variable)
	for _, fd := range []int{3, 4} {
		syscall.CloseOnExec(fd)
		// A blocking read would keep its processor, and with it the goroutine that has just been given a call.
		_ = syscall.SetNonblock(fd, true) // or it is only slower
	}
	runtime.GC()
	go limitHeap(heapBytes(), memory)
	serve(struct {
		io.Reader
		io.Writer
	}{bufio.NewReaderSize(os.NewFile(3, "requests"), pipeBytes), os.NewFile(4, "responses")}, p, random, hasDeepStack)
	os.Exit(0)
}

func heapBytes() int64 {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap)
	return int64(heap[0].Value.Uint64())
}

// overLimit begins the last words of a child that [limitHeap] ends.
const overLimit = "fatal error: out of memory: over the worker's"

// limitHeap makes a hard limit of Go's soft one. The base is what the program loaded as it
// started, for which no call must be blamed. A heap of over a quarter of the limit must
// also leave the node room in its container.
func limitHeap(base, limit int64) {
	debug.SetMemoryLimit(base + limit/2)
	container := ownContainer()
	for range time.Tick(10 * time.Millisecond) {
		if used := heapBytes() - base; used > limit || used > limit/4 && nearlyFull(container) {
			stacks := make([]byte, maxLastWords)
			fmt.Fprintf(os.Stderr, "%s %d MiB\n\n%s", overLimit, min(used, limit)>>20, stacks[:runtime.Stack(stacks, true)])
			os.Exit(2)
		}
	}
}
