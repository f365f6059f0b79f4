package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// report prints failures and skips as they come, and the totals at the end.
type report struct {
	mu              sync.Mutex
	passed, skipped int
	seeded          int
	failed          []string
	times           []result
}

var verdict = regexp.MustCompile(`--- (PASS|FAIL|SKIP): (\S+) \(`)

// shown is how much of a failed task's output is printed, from each end.
const shown = 20 << 10

func (r result) name() string {
	if r.whole() {
		return r.ImportPath
	}
	return r.ImportPath + " " + r.tests[0]
}

// missing returns a test that the process was to run, and has not reported.
func (r result) missing() string {
	for _, test := range r.tests {
		if !strings.Contains(r.output, ": "+test+" (") {
			return test
		}
	}
	return ""
}

var speaker = regexp.MustCompile(`^(?:=== \w+|--- \w+:) +([^/\s]+)`)

// withoutPassed leaves out what was printed by the tests that have passed.
func withoutPassed(output string) string {
	var kept strings.Builder
	passed := map[string]bool{}
	for _, v := range verdict.FindAllStringSubmatch(output, -1) {
		passed[v[2]] = v[1] == "PASS"
	}
	test := ""
	for line := range strings.Lines(output) {
		if m := speaker.FindStringSubmatch(line); m != nil {
			test = m[1]
		} else if !strings.HasPrefix(line, " ") { // a panic, or a race
			test = ""
		}
		if !passed[test] {
			kept.WriteString(line)
		}
	}
	return kept.String()
}

func (p *report) add(r result) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if test := r.missing(); r.err == nil && test != "" {
		r.err = fmt.Errorf("%s did not run", test)
	}
	var failed []string
	for _, v := range verdict.FindAllStringSubmatch(r.output, -1) {
		switch v[1] {
		case "PASS":
			p.passed++
		case "FAIL":
			failed = append(failed, v[2])
		case "SKIP":
			p.skipped++
			before, _, _ := strings.Cut(r.output[strings.Index(r.output, "=== RUN   "+v[2]+"\n")+1:], "\n--- ")
			_, why, _ := strings.Cut(before, "\n")
			why, _, _ = strings.Cut(why, "\n===")
			fmt.Printf("SKIP %s %s: %s\n", r.ImportPath, v[2], strings.TrimSpace(why))
		}
	}
	if r.err == nil && len(failed) > 0 {
		r.err = errors.New("it exited with 0 after a failure")
	}
	if r.wasSeeded {
		p.seeded++
	}
	if r.err != nil {
		name := r.name()
		if r.wasSeeded {
			name += fmt.Sprint(", -seed ", r.seed)
		}
		p.failed = append(p.failed, fmt.Sprint(name, " ", failed))
		if r.output = withoutPassed(r.output); len(r.output) > 2*shown {
			r.output = r.output[:shown] + "\n[...]\n" + r.output[len(r.output)-shown:]
		}
		fmt.Printf("%s\nFAIL %s: %v\n", r.output, name, r.err)
	}
	r.output = ""
	p.times = append(p.times, r)
}

func (p *report) close() error {
	slices.SortFunc(p.times, func(a, b result) int { return cmp.Compare(b.took, a.took) })
	for _, r := range p.times[:min(*slowest, len(p.times))] {
		fmt.Printf("%5.0f s  %s\n", r.took.Seconds(), r.name())
	}
	for _, name := range p.failed {
		fmt.Println("FAILED", name)
	}
	fmt.Printf("%d processes, %d of them on the seeded runtime\n", len(p.times), p.seeded)
	fmt.Printf("%d passed, %d failed, %d skipped\n", p.passed, len(p.failed), p.skipped)
	switch {
	case len(p.failed) > 0:
		return errors.New("some tests failed")
	case p.passed == 0:
		return errors.New("no test passed")
	case p.skipped > 0 && os.Getenv("CI") != "":
		return errors.New("CI must skip no test")
	}
	return nil
}
