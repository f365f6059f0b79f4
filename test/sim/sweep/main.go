// Command sweep runs the simulator on many seeds, on a runtime where each run
// repeats exactly. Run it from the repository's root, or through `make sim`.
//
//	sweep 1-10000 failed   # a range, and the seeds that once failed
//	sweep 417              # one seed, whose trace and history are kept
//	sweep -twice 1-100     # check that runs do repeat
//
// Each run is a process of its own with one thread and no garbage collector, so
// that nothing outside it can change its course, and a panic ends only that run.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/test/checker"
)

var (
	jobs  = flag.Int("jobs", runtime.NumCPU(), "runs at a time; each needs some hundreds of MiB, and is stopped at 3 GiB")
	out   = flag.String("out", "bin/sim", "the folder for the evidence of runs that fail")
	twice = flag.Bool("twice", false, "run each seed twice, and fail if the traces or histories differ")

	// A collector gives a verdict to a long run, on the same course: see journal/decisions/511. It is off because
	// the limit of 3 GiB is also what finds a run that spins. Turn it on for a seed that has reached that limit.
	collect = flag.Bool("collect", false, "collect garbage, so that only memory in use counts toward the 3 GiB")

	buildOnly = flag.String("build", "", "only build the simulator, as this file")
	changes   = flag.String("overlay", "", "changes to the sources, in the format of go build -overlay")
)

// runLimit is real time. A run takes about a second, so one that reaches it is spinning.
const runLimit = 3 * time.Minute

func main() {
	flag.Parse()
	var err error
	if *buildOnly != "" {
		err = build(*buildOnly)
	} else {
		err = sweep(flag.Args())
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "sweep:", err)
		os.Exit(1)
	}
}

// result is how one run went.
type result struct {
	seed     uint64
	dir      string
	verdicts checker.Verdicts
	cpu      time.Duration
	err      error
}

func sweep(args []string) error {
	seeds, err := parseSeeds(args)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "sweep")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	program := filepath.Join(scratch, "sim.test")
	if err := build(program); err != nil {
		return err
	}

	var (
		verdicts checker.Verdicts
		failed   []uint64
		done     int
		cpu      time.Duration
	)
	for r := range runAll(program, seeds) {
		done, cpu, verdicts = done+1, cpu+r.cpu, verdicts.Add(r.verdicts)
		switch {
		case r.err != nil:
			failed = append(failed, r.seed)
			fmt.Printf("seed %d FAILED, see %s: %v\n", r.seed, r.dir, r.err)
		case len(seeds) == 1:
			fmt.Println("the trace and history are in", r.dir)
		default:
			os.RemoveAll(r.dir)
		}
		if done%500 == 0 {
			fmt.Printf("%d of %d runs done, %d failed\n", done, len(seeds), len(failed))
		}
	}
	fmt.Printf("%v\n%d runs, %d failed, %.2f s of CPU each\n", verdicts, done, len(failed), cpu.Seconds()/float64(done))
	if len(failed) > 0 {
		slices.Sort(failed)
		return fmt.Errorf("these seeds failed, and belong in %s: %v", failedList, failed)
	}
	if len(seeds) >= 100 { // enough to have exercised every check
		return verdicts.Err()
	}
	return nil
}

func runAll(program string, seeds []uint64) <-chan result {
	todo, results := make(chan uint64, len(seeds)), make(chan result)
	for _, seed := range seeds {
		todo <- seed
	}
	close(todo)
	var workers sync.WaitGroup
	for range *jobs {
		workers.Go(func() {
			for seed := range todo {
				r := run(program, seed, filepath.Join(*out, fmt.Sprint(seed)))
				if *twice && r.err == nil {
					r.err = compare(r, run(program, seed, filepath.Join(r.dir, "again")))
				}
				results <- r
			}
		})
	}
	go func() {
		workers.Wait()
		close(results)
	}()
	return results
}

func run(program string, seed uint64, dir string) result {
	r := result{seed: seed, dir: dir}
	if r.err = os.MkdirAll(dir, 0o755); r.err != nil {
		return r
	}
	ctx, cancel := context.WithTimeout(context.Background(), runLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, "-test.run=^TestOne$", "-seed", fmt.Sprint(seed), "-rare", "-out", ".")
	cmd.Dir = dir
	cmd.Env = []string{"GOMAXPROCS=1", "GOGC=off", "GOTRACEBACK=all"}
	if *collect {
		cmd.Env = append(cmd.Env, "GOMEMLIMIT=1536MiB")
	}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) } // for its stacks
	output, err := cmd.CombinedOutput()
	if cmd.ProcessState != nil {
		r.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	if err != nil {
		r.err = fmt.Errorf("%s (%w)", headline(output), err)
	}
	if saved, _ := os.ReadFile(filepath.Join(dir, "verdicts.json")); len(saved) > 0 { // a run that panics has none
		r.err = errors.Join(r.err, json.Unmarshal(saved, &r.verdicts))
	}
	r.err = errors.Join(r.err, os.WriteFile(filepath.Join(dir, "output.txt"), output, 0o644))
	return r
}

// headline finds the line of a run's output that says what went wrong.
func headline(output []byte) string {
	for line := range strings.Lines(string(output)) {
		for _, prefix := range []string{"FAILED:", "panic:", "fatal error:", "SIGQUIT"} {
			if strings.HasPrefix(line, prefix) {
				return fmt.Sprintf("%.200s", strings.TrimSpace(strings.TrimPrefix(line, "FAILED:")))
			}
		}
	}
	return "no reason given"
}

func compare(first, second result) error {
	for _, name := range []string{"history.jsonl", "trace.log"} {
		a, errA := os.ReadFile(filepath.Join(first.dir, name))
		b, errB := os.ReadFile(filepath.Join(second.dir, name))
		if err := errors.Join(second.err, errA, errB); err != nil {
			return err
		}
		if !bytes.Equal(a, b) {
			return fmt.Errorf("%s differs between two runs", name)
		}
	}
	return nil
}

const failedList = "test/sim/testdata/failed.txt"

// parseSeeds takes numbers, ranges such as 1-100, and "failed".
func parseSeeds(args []string) (seeds []uint64, err error) {
	for _, arg := range args {
		if arg == "failed" {
			list, err := os.ReadFile(failedList)
			if err != nil {
				return nil, err
			}
			for line := range strings.Lines(string(list)) {
				word, _, _ := strings.Cut(line, " ")
				if seed, err := strconv.ParseUint(word, 10, 64); err == nil {
					seeds = append(seeds, seed)
				}
			}
			continue
		}
		from, to, isRange := strings.Cut(arg, "-")
		if !isRange {
			to = from
		}
		first, errFirst := strconv.ParseUint(from, 10, 32)
		last, errLast := strconv.ParseUint(to, 10, 32)
		if errFirst != nil || errLast != nil {
			return nil, fmt.Errorf(`%q is not a seed, a range such as 1-100, or "failed"`, arg)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	if len(seeds) == 0 {
		return nil, errors.New("name some seeds, such as 1-100")
	}
	slices.Sort(seeds)
	return slices.Compact(seeds), nil
}
