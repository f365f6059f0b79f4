package main

import (
	"cmp"
	_ "embed"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/test/seeded"
)

const (
	// testLimit and packageLimit are real time, on two busy cores.
	testLimit    = 20 * time.Minute
	packageLimit = 45 * time.Minute
)

//go:embed long.txt
var longList string

var long = firstWords(longList)

func firstWords(list string) (words []string) {
	for line := range strings.Lines(list) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] != "#" {
			words = append(words, fields[0])
		}
	}
	return words
}

// task is one process: a test, or all those of a package that runs whole.
type task struct {
	*seeded.Package
	tests []string
	seed  uint64
}

func (t task) whole() bool { return t.Real() }

func (t task) cores() int {
	if t.whole() {
		return 3
	}
	return 1
}

// rank puts first what takes longest, so that nothing runs alone at the end.
func (t task) rank() int {
	if t.whole() {
		return -1
	}
	if i := slices.Index(long, t.tests[0]); i >= 0 {
		return i
	}
	return len(long)
}

func plan(packages []*seeded.Package, wanted func(string) bool) (tasks []task, err error) {
	for _, p := range packages {
		tests, err := p.Tests()
		if err != nil {
			return nil, err
		}
		tests = slices.DeleteFunc(tests, func(name string) bool { return !wanted(name) })
		size := 1
		if p.Real() {
			size = max(len(tests), 1)
		}
		for part := range slices.Chunk(tests, size) {
			tasks = append(tasks, task{Package: p, tests: part})
		}
	}
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.rank(), b.rank()) })
	return tasks, nil
}

// result is how a task ended.
type result struct {
	task
	wasSeeded bool
	output    string
	took      time.Duration
	err       error
}

func (t task) run() result {
	var env []string
	if *race {
		// On more than one thread, large bubbles crash the race detector itself. It still finds
		// races on one, since it looks for accesses without an order, not for simultaneous ones.
		env = append(env, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	}
	var r result
	wasSeeded, _ := t.Run(t.tests[0], t.seed, func(program string, more []string) error {
		r = t.execute(program, slices.Concat(env, more))
		return r.err
	})
	r.wasSeeded = wasSeeded
	return r
}

func (t task) execute(program string, env []string) result {
	limit := testLimit
	if t.whole() || *race { // under which one long test can take a quarter of an hour
		limit = packageLimit
	}
	cmd := exec.Command(program, "-test.v", "-test.paniconexit0", "-test.timeout", limit.String(), "-test.run", "^("+strings.Join(t.tests, "|")+")$")
	cmd.Dir, cmd.Env, cmd.WaitDelay = t.Dir, append(os.Environ(), env...), time.Minute
	// A test that spins is not preempted in a seeded program, so its own time-out never comes.
	began := time.Now()
	var output strings.Builder
	cmd.Stdout, cmd.Stderr = &output, &output
	err := cmd.Start()
	if err == nil {
		defer time.AfterFunc(limit+time.Minute, func() { _ = cmd.Process.Signal(syscall.SIGQUIT) }).Stop()
		err = cmd.Wait()
	}
	return result{task: t, output: output.String(), took: time.Since(began), err: err}
}
