// Command sabotage shows that the tests can fail. It breaks each safeguard in
// turn, and prints what catches it: the test that aims at it and, if clients can
// tell at all, the promise that the checker finds broken in the simulator. Run
// it from the repository's root, or through `make sabotage`.
//
//	sabotage            # all of them
//	sabotage lease mail # those whose names have one of these words
//
// It fails if a broken safeguard goes unnoticed, and also if what is said to
// catch it fails just as well with nothing broken.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/keelhaul/keelhaul/test/seeded"
)

var (
	jobs    = flag.Int("jobs", runtime.NumCPU(), "programs to run at a time; each needs up to 2 GiB")
	tries   = flag.Uint64("tries", 300, "simulated runs after which a broken safeguard counts as unnoticed")
	count   = flag.Uint64("count", 1, "seeds on which to run each safeguard's test, to find one that passes or fails only by luck")
	all     = flag.Bool("all", false, "simulate also those that clients are not expected to notice")
	verbose = flag.Bool("v", false, "print the checker's evidence")
)

func main() {
	flag.Parse()
	if err := sabotage(flag.Args()); err != nil {
		fmt.Fprintln(os.Stderr, "sabotage:", err)
		os.Exit(1)
	}
}

func sabotage(words []string) error {
	chosen := slices.DeleteFunc(slices.Clone(safeguards), func(s safeguard) bool {
		return len(words) > 0 && !slices.ContainsFunc(words, func(w string) bool { return strings.Contains(s.name, w) })
	})
	if len(chosen) == 0 {
		return fmt.Errorf("no safeguard has any of %q in its name", words)
	}
	dir, err := os.MkdirTemp("", "sabotage")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	b := bench{dir, map[string]*seeded.Package{}, make(chan struct{}, *jobs), new(sync.Map)}
	if err := b.build(chosen); err != nil {
		return err
	}

	rows, errs := make([]string, len(chosen)), make([]error, len(chosen))
	var trials sync.WaitGroup
	for i, s := range chosen {
		trials.Go(func() {
			checker, checkerErr := b.byChecker(s)
			test, testErr := b.byTest(s)
			rows[i] = fmt.Sprintf("%s\t%s\t%s", s.name, test, checker)
			if err := errors.Join(testErr, checkerErr); err != nil {
				errs[i] = fmt.Errorf("%s: %w", s.name, err)
			}
		})
	}
	trials.Wait()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BROKEN\tTHE TEST THAT FAILS\tTHE CHECKS (PROMISES) THAT FAIL IN THE SIMULATOR")
	fmt.Fprintln(table, strings.Join(rows, "\n"))
	return errors.Join(table.Flush(), errors.Join(errs...))
}
