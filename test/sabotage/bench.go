package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/seeded"
)

const (
	module = "github.com/keelhaul/keelhaul"
	intact = "" // the control: nothing is broken
	// runLimit is real time, for a run that should take about a second.
	runLimit = 3 * time.Minute
)

// bench is a folder of test programs whose safeguards can be switched off.
type bench struct {
	dir      string
	packages map[string]*seeded.Package // by import path
	slots    chan struct{}              // one for each program that runs
	controls *sync.Map                  // of func() string, by package, test and seed: many safeguards share a test
}

func (s safeguard) testPackage() string {
	if path.Ext(s.file) == ".go" {
		return cmp.Or(s.pkg, path.Dir(s.file))
	}
	return cmp.Or(s.pkg, s.file)
}

// simulator is the program for simulated runs. The tests of test/sim must not share it, since its
// edited Pebble is safe only on one thread.
func (b bench) simulator() string { return filepath.Join(b.dir, "simulator.test") }

func (b bench) build(chosen []safeguard) error {
	overlay, err := writeOverlay(b.dir)
	if err != nil {
		return err
	}
	var patterns []string
	for _, s := range chosen {
		patterns = append(patterns, "./"+s.testPackage())
	}
	packages, err := seeded.Build{Changes: overlay}.Compile(b.dir, patterns)
	if err != nil {
		return err
	}
	for _, p := range packages {
		b.packages[p.ImportPath] = p
	}
	_, err = seeded.Go("run", "./test/sim/sweep", "-overlay", overlay, "-build", b.simulator())
	return err
}

// run runs a test program in dir, with one safeguard broken.
func (b bench) run(broken, program, dir string, env []string, args ...string) (output string, err error) {
	b.slots <- struct{}{}
	defer func() { <-b.slots }()
	ctx, cancel := context.WithTimeout(context.Background(), runLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Env = dir, append(env, switchVar+"="+broken, riggedVar+"="+b.dir)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// byTest checks that the safeguard's test passes with it and fails without. A test in virtual time
// runs as under command suite, so its verdict repeats.
func (b bench) byTest(s safeguard) (cell string, err error) {
	pkg := s.testPackage()
	run := func(broken string, seed uint64) (output string) {
		_, _ = b.packages[path.Join(module, pkg)].Run(s.test, seed, func(program string, env []string) (err error) {
			output, err = b.run(broken, program, pkg, append(os.Environ(), env...), "-test.v", "-test.run=^"+s.test+"$")
			return err
		})
		return output
	}
	ends := func(output, verdict string) bool { return strings.Contains(output, "--- "+verdict+": "+s.test+" ") }
	for seed := uint64(1); seed <= *count; seed++ {
		control, _ := b.controls.LoadOrStore(fmt.Sprint(pkg, " ", s.test, " ", seed), sync.OnceValue(func() string { return run(intact, seed) }))
		if output := control.(func() string)(); !ends(output, "PASS") {
			return "NO CONTROL", fmt.Errorf("%s does not pass with nothing broken, on seed %d:\n%s", s.test, seed, output)
		}
		if output := run(s.name, seed); !ends(output, "FAIL") {
			return "SURVIVED", fmt.Errorf("%s does not report a failure on seed %d:\n%s", s.test, seed, output)
		}
	}
	return path.Base(pkg) + "." + s.test, nil
}

// byChecker looks for a seed on which the safeguard makes the difference between
// all promises kept and one broken. A run that merely crashes or hangs does not count.
func (b bench) byChecker(s safeguard) (cell string, err error) {
	if s.unseen != "" && !*all {
		return "not tried: " + s.unseen, nil
	}
	if s.rare && !*all {
		return "not tried: the search is long; see -all", nil
	}
	failed := 0
	for trial := range b.search(s) {
		seed, violated := trial.seed, trial.violated
		if trial.err != nil {
			failed++
		}
		if len(violated) == 0 {
			continue
		}
		if _, err := b.simulate(intact, seed); err != nil {
			return "NO CONTROL", fmt.Errorf("it fails with nothing broken too, see make sim SEEDS=%d: %w", seed, err)
		}
		var names []string
		for _, v := range violated {
			names = append(names, fmt.Sprintf("%s (%d)", v.Name, v.Promise))
			if *verbose {
				fmt.Printf("%s, broken: %v\n", s.name, v)
			}
		}
		return fmt.Sprintf("seed %d: %s", seed, strings.Join(names, ", ")), nil
	}
	cell = fmt.Sprintf("nothing in %d runs, of which %d failed otherwise", *tries, failed)
	if s.unseen == "" {
		err = fmt.Errorf("the checker saw %s", cell)
	}
	return cell, err
}

// trial is a simulated run with a safeguard broken.
type trial struct {
	seed     uint64
	violated checker.Verdicts
	err      error
}

// search yields a safeguard's trials in order of seed. The first usually suffices, so it plays more at once only as it goes on.
func (b bench) search(s safeguard) iter.Seq[trial] {
	return func(yield func(trial) bool) {
		for done := uint64(0); done < *tries; {
			wave := make([]trial, min(max(done/2, 1), uint64(*jobs), *tries-done))
			var running sync.WaitGroup
			for i := range wave {
				t := &wave[i]
				t.seed = max(s.seed, 1) + done + uint64(i)
				running.Go(func() { t.violated, t.err = b.simulate(s.name, t.seed) })
			}
			running.Wait()
			for _, t := range wave {
				if done++; !yield(t) {
					return
				}
			}
		}
	}
}

// simulate plays one seed as command sweep does, and returns the checks that were violated.
func (b bench) simulate(broken string, seed uint64) (violated checker.Verdicts, err error) {
	dir, err := os.MkdirTemp(b.dir, "run")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	_, err = b.run(broken, b.simulator(), dir, []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB"},
		"-test.run=^TestOne$", "-seed", fmt.Sprint(seed), "-out", ".")

	var verdicts checker.Verdicts
	saved, _ := os.ReadFile(filepath.Join(dir, "verdicts.json"))
	_ = json.Unmarshal(saved, &verdicts) // a run that crashes has none
	for _, v := range verdicts {
		if v.Result() == checker.Violated {
			violated = append(violated, v)
		}
	}
	return violated, err
}
