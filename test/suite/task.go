package main

import (
	"cmp"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// heapLimit is where the collector begins in a seeded test. From then on its course may vary.
	heapLimit = "1536MiB"
	// testLimit and packageLimit are real time, on two busy cores.
	testLimit    = 20 * time.Minute
	packageLimit = 45 * time.Minute
)

var (
	//go:embed unseeded.txt
	unseededList string
	//go:embed long.txt
	longList string

	unseeded, long = firstWords(unseededList), firstWords(longList)
)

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
	*pkg
	tests []string
	seed  uint64
}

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

func plan(packages []*pkg, wanted func(string) bool) (tasks []task, err error) {
	for _, p := range packages {
		list := exec.Command(p.plain, "-test.list", "^(Test|Example|Fuzz)")
		list.Dir, list.Stderr = p.Dir, os.Stderr
		output, err := list.Output()
		if err != nil {
			return nil, fmt.Errorf("listing the tests of %s: %w", p.ImportPath, err)
		}
		tests := slices.DeleteFunc(strings.Fields(string(output)), func(name string) bool { return !wanted(name) })
		size := 1
		if p.whole() {
			size = max(len(tests), 1)
		}
		for part := range slices.Chunk(tests, size) {
			tasks = append(tasks, task{pkg: p, tests: part})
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
	if t.virtual() && !slices.Contains(unseeded, t.tests[0]) {
		env = append(env, fmt.Sprint(seedVar, "=", t.seed))
	}
	if *race {
		// On more than one thread, large bubbles crash the race detector itself. It still finds
		// races on one, since it looks for accesses without an order, not for simultaneous ones.
		env = append(env, "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	}
	r := t.execute(t.plain, env)
	if exit, ok := r.err.(*exec.ExitError); ok && exit.ExitCode() == wantsSeed {
		r = t.execute(t.seeded, append(env, "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT="+heapLimit))
		r.wasSeeded = true
	}
	return r
}

func (t task) execute(program string, env []string) result {
	limit := testLimit
	if t.whole() {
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
