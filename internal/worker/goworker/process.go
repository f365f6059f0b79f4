package goworker

import (
	"bufio"
	"bytes"
	"cmp"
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
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/admission"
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
	log, childLogs, err4 := os.Pipe()
	defer closeAll(childReads, childWrites, childPrints, childLogs)
	cmd := &exec.Cmd{
		Path: selfPath(), Args: os.Args, Env: append(os.Environ(), variable+"=1"),
		Stdin: bytes.NewReader(given), Stdout: os.Stdout, Stderr: childPrints,
		ExtraFiles: []*os.File{childReads, childWrites, childLogs},
	}
	err := errors.Join(err1, err2, err3, err4)
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		closeAll(requests, responses, stderr, log)
		return nil, err
	}
	p := &osProcess{
		Reader: bufio.NewReaderSize(responses, pipeBytes), Writer: requests, cmd: cmd,
		pipes: []*os.File{requests, responses}, outputs: []*os.File{stderr, log},
		report: make(chan string, 1), lastLine: make(chan string, 1),
	}
	go func() { p.report <- withholdReport(stderr, os.Stderr) }()
	go func() { p.lastLine <- relayLog(log, os.Stderr) }()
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
	cmd              *exec.Cmd
	pipes, outputs   []*os.File
	report, lastLine chan string
}

func (p *osProcess) Kill() {
	_ = p.cmd.Process.Kill() // it may have ended
	closeAll(p.pipes...)
}

func (p *osProcess) Wait() *invoke.Failure {
	_ = p.cmd.Wait()                   // ProcessState has the outcome
	for _, output := range p.outputs { // which a process that the child has started may keep open
		_ = output.SetReadDeadline(time.Now().Add(time.Second))
	}
	defer closeAll(p.outputs...)
	return Crash(p.cmd.ProcessState.String(), cmp.Or(<-p.report, <-p.lastLine))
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
	gates := admission.NewGates[invoke.Code](runtime.GOMAXPROCS(0))
	serve(struct {
		io.Reader
		io.Writer
	}{bufio.NewReaderSize(os.NewFile(3, "requests"), pipeBytes), os.NewFile(4, "responses")}, p, random, gates, hasDeepStack)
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
			fmt.Fprintf(reports, "%s %d MiB\n\n%s", overLimit, min(used, limit)>>20, stacks[:runtime.Stack(stacks, true)])
			os.Exit(2)
		}
	}
}
