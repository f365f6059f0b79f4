package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

const (
	listFile = "test/bugs/open/*.txt"
	tag      = "openbugs"
)

// bug is a line of a list, and one test of a bug that is open: its name, always or sometimes, the test's
// file, and a regular expression for what it prints when it fails for this bug. Each subject has its own list.
type bug struct {
	name   string
	always bool           // else the test depends on luck or on real time
	file   string         // a Go test or a script, from the repository's root
	sign   *regexp.Regexp // what the test prints when it fails for this bug
}

func (b bug) isGo() bool { return strings.HasSuffix(b.file, ".go") }

var line = regexp.MustCompile(`^([a-z0-9_]+) +(always|sometimes) +(\S+) +(\S.*)$`)

// load reads every list. It is called from the repository's root.
func load() (bugs []bug, err error) {
	files, _ := filepath.Glob(listFile) // the pattern is sound
	for _, file := range files {
		list, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		more, err := parse(string(list))
		if err != nil {
			return nil, err
		}
		bugs = append(bugs, more...)
	}
	return bugs, nil
}

func parse(list string) (bugs []bug, err error) {
	for text := range strings.Lines(list) {
		if text = strings.TrimSpace(text); text == "" || text[0] == '#' {
			continue
		}
		fields := line.FindStringSubmatch(text)
		if fields == nil {
			return nil, fmt.Errorf("%s: want a name, always or sometimes, a file and a pattern, not %q", listFile, text)
		}
		sign, err := regexp.Compile(fields[4])
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %w", listFile, fields[1], err)
		}
		bugs = append(bugs, bug{fields[1], fields[2] == "always", fields[3], sign})
	}
	return bugs, nil
}

// outcome is how a test's run ended.
type outcome string

const (
	shown     outcome = "shown"
	passed    outcome = "passed"
	otherwise outcome = "failed for another reason"
	unbuilt   outcome = "does not build"
)

// unsound is how a script ends that is itself wrong, or whose program does not compile. No luck explains that.
var unsound = regexp.MustCompile(`(?m)^(Syntax|Indentation|Import|ModuleNotFound|Name)Error: |^\S+\.go:\d+:\d+: |: Syntax error: |^python3: can't open file`)

// judge goes by the exit code and the output. A test that panics or times out exits 2.
func (b bug) judge(exit int, output string) outcome {
	switch {
	case exit == 0:
		return passed
	case !b.isGo() && unsound.MatchString(output):
		return unbuilt
	case exit == 1 && b.sign.MatchString(output) && !strings.Contains(output, "Traceback (most recent call last)"):
		return shown
	}
	return otherwise
}

// expects reports whether an outcome lets the run pass.
func (b bug) expects(o outcome) bool { return o == shown || !b.always && o != unbuilt }
