// Bugs runs the tests of the bugs that are still open, which are expected to fail.
//
//	go run ./test/bugs [-jobs N] [-v] [NAME...]
//
// It fails if a test does not build, passes, or fails for another reason than its bug.
// So a bug that is fixed must leave its list in open/, and its test joins the others. A test that
// depends on luck or on real time is run and reported, and need only build.
//
// The scripts in real/ start real processes, and need root. One that has a folder prints "BUG:" while its bug
// shows, and with --control leaves the trigger out. They share the Python modules beside this file.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const timeLimit = 10 * time.Minute

func main() {
	log.SetFlags(0)
	jobs := flag.Int("jobs", runtime.NumCPU()/3+1, "how many tests to run at a time")
	verbose := flag.Bool("v", false, "print what every test printed")
	flag.Parse()
	bugs, err := load()
	if err != nil {
		log.Fatal(err)
	}
	for _, name := range flag.Args() {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			log.Fatalf("%s does not list %s", listFile, name)
		}
	}
	bugs = slices.DeleteFunc(bugs, func(b bug) bool { return flag.NArg() > 0 && !slices.Contains(flag.Args(), b.name) })
	scratch, err := os.MkdirTemp("", "bugs")
	if err != nil {
		log.Fatal(err)
	}
	unexpected := runAll(bugs, programsOf(bugs, scratch), *jobs, *verbose)
	os.RemoveAll(scratch)
	if unexpected > 0 {
		log.Fatalf("%d tests of open bugs did not fail as %s says. If a bug is fixed, take out its line, its test's build tag and its known issue.", unexpected, listFile)
	}
	fmt.Printf("the %d tests of open bugs ended as expected\n", len(bugs))
}

func runAll(bugs []bug, programs programs, jobs int, verbose bool) (unexpected int) {
	var (
		mu      sync.Mutex
		running sync.WaitGroup
		slots   = make(chan struct{}, jobs)
	)
	scripts := slices.DeleteFunc(slices.Clone(bugs), bug.isGo) // first, since they take longest
	for _, b := range append(scripts, slices.DeleteFunc(bugs, func(b bug) bool { return !b.isGo() })...) {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			began := time.Now()
			outcome, output := b.run(programs)
			mu.Lock()
			defer mu.Unlock()
			verdict := "as listed"
			if !b.expects(outcome) {
				verdict = "UNEXPECTED"
				unexpected++
			}
			fmt.Printf("%-10s  %s (%s): %s, in %.0f s\n", verdict, b.name, b.file, outcome, time.Since(began).Seconds())
			if verbose || outcome == otherwise || outcome == unbuilt {
				fmt.Println(withoutLogs(output))
			}
		})
	}
	running.Wait()
	return unexpected
}

var (
	testName = regexp.MustCompile(`(?m)^func (TestBug\w+)`)
	logLine  = regexp.MustCompile(`(?m)^.*time=\S+ level=.*\n`)
)

func withoutLogs(output string) string {
	output = logLine.ReplaceAllString(output, "")
	return output[max(len(output)-4000, 0):]
}

// programs builds the test program of each package that has a bug, when it is first wanted.
type programs map[string]func() (string, error)

func programsOf(bugs []bug, scratch string) programs {
	all := programs{}
	for i, b := range bugs {
		dir, program := filepath.Dir(b.file), filepath.Join(scratch, fmt.Sprint(i))
		all[dir] = sync.OnceValues(func() (string, error) {
			if exit, output := execute(dir, scratch, "go", "test", "-c", "-vet=off", "-trimpath", "-tags", tag, "-o", program); exit != 0 {
				return "", errors.New(output)
			}
			return program, nil
		})
	}
	return all
}

func (b bug) run(programs programs) (outcome, string) {
	// Whatever the test leaves behind goes with this folder.
	scratch, err := os.MkdirTemp("", "bug")
	if err != nil {
		return otherwise, err.Error()
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o711); err != nil { // PostgreSQL runs as a user of its own
		return otherwise, err.Error()
	}
	dir, command := ".", []string{"python3", b.file}
	switch {
	case strings.HasSuffix(b.file, ".sh"):
		command[0] = "sh"
	case b.isGo():
		source, err := os.ReadFile(b.file)
		if err != nil {
			return unbuilt, err.Error()
		}
		var names []string
		for _, match := range testName.FindAllStringSubmatch(string(source), -1) {
			names = append(names, match[1])
		}
		dir = filepath.Dir(b.file)
		program, err := programs[dir]()
		if err != nil {
			return unbuilt, err.Error()
		}
		command = []string{program, "-test.run", "^(" + strings.Join(names, "|") + ")$"}
	}
	exit, output := execute(dir, scratch, command...)
	return b.judge(exit, output), output
}

// execute runs a command, and then ends whatever that has left running.
func execute(dir, scratch string, command ...string) (exit int, output string) {
	ctx, cancel := context.WithTimeout(context.Background(), timeLimit)
	defer cancel()
	var out bytes.Buffer
	c := exec.CommandContext(ctx, command[0], command[1:]...)
	c.Dir, c.Stdout, c.Stderr, c.WaitDelay = dir, &out, &out, 5*time.Second
	c.Env = append(os.Environ(), "TMPDIR="+scratch)
	c.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	err := c.Run()
	if c.Process == nil {
		return -1, err.Error()
	}
	_ = syscall.Kill(-c.Process.Pid, syscall.SIGKILL) // fails if nothing is left
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		fmt.Fprintf(&out, "\nno end in %v\n", timeLimit)
	}
	return c.ProcessState.ExitCode(), out.String()
}
