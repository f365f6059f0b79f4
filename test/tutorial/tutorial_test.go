// Package tutorial_test follows the documents as a newcomer would, in a module of
// its own outside the repository.
package tutorial_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

const patience = 2 * time.Minute

// TestTutorial saves each Go block and runs each command. It departs from the
// page only in what the reader has to fill in, and in the loopback address.
func TestTutorial(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("curl")
	clustertest.Need(t, "curl", err)
	sh := newShell(t)
	ip := solo.IP()
	page := strings.NewReplacer("/path/to/keelhaul", "'"+clone(t)+"'", "127.0.0.1", ip).Replace(read(t, "docs/tutorial.md"))

	var dev func() string
	var last string // the output of the command before
	for _, b := range blocks(page) {
		if b.language == "go" {
			name, _, _ := strings.Cut(strings.TrimPrefix(b.text, "// "), "\n")
			sh.save(name, b.text)
			continue
		}
		for _, s := range b.steps() {
			switch words := strings.Fields(s.command); {
			case s.command == "./parking dev":
				dev = sh.start(s.command + " --http " + ip + ":7700")
				eventually(t, func() error { return s.check(dev(), nil) })
			case s.command == "kill -9 PID":
				host := find(t, `(?m)^\d+ +(n\d) `, last)
				last = sh.must(strings.Replace(s.command, "PID", find(t, host+` +http\S+ +(\d+)`, dev()), 1))
			case words[0] == "./keelhaul" && (words[1] == "get" || words[1] == "status"):
				// We type faster than mail arrives, or a node restarts.
				eventually(t, func() error { return s.check(sh.run(s.command)) })
			default:
				last, err = sh.run(s.command)
				must.Do(t, s.check(last, err))
			}
		}
	}
	eventually(t, func() error { return step{want: []string{"Started n... again, with PID ..."}}.check(dev(), nil) })
}

// TestReadmeExample gives the README's Go the imports that it leaves out.
func TestReadmeExample(t *testing.T) {
	t.Parallel()
	var code string
	for _, b := range blocks(read(t, "README.md")) {
		if b.language == "go" {
			code += b.text
		}
	}
	header := "package main\n"
	for _, path := range []string{"errors", "fmt", "time", "github.com/keelhaul/keelhaul", "github.com/keelhaul/keelhaul/actor"} {
		if strings.Contains(code, filepath.Base(path)+".") {
			header += fmt.Sprintf("import %q\n", path)
		}
	}
	sh := newShell(t)
	sh.save("main.go", header+code)
	sh.must("go mod init readme")
	sh.must(fmt.Sprintf("go mod edit -require github.com/keelhaul/keelhaul@v0.0.0 -replace github.com/keelhaul/keelhaul='%s'", clone(t)))
	sh.must("go get ./... && go build")

	// What the compiler cannot see in the definitions stops a node from starting.
	dev := sh.start("./readme dev --nodes 1 --http 127.0.0.1:0")
	eventually(t, func() error { return step{want: []string{"The cluster is ready at ..."}}.check(dev(), nil) })
}

// block is a fenced block of Markdown.
type block struct{ language, text string }

func blocks(page string) (found []block) {
	for _, m := range regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$").FindAllStringSubmatch(page, -1) {
		found = append(found, block{m[1], m[2]})
	}
	return found
}

// step is a command, and the lines that the page shows of its output.
type step struct {
	command string
	want    []string
}

// steps reads an "sh" block, which is all commands, or a "console" block, where
// they follow a prompt.
func (b block) steps() (steps []step) {
	for line := range strings.SplitSeq(strings.TrimSpace(b.text), "\n") {
		if command, prompted := strings.CutPrefix(line, "$ "); prompted || b.language == "sh" {
			steps = append(steps, step{command: command})
		} else if line != "" {
			steps[len(steps)-1].want = append(steps[len(steps)-1].want, line)
		}
	}
	return steps
}

// check wants the step's lines in order among the output's. Spacing may differ,
// and "..." stands for anything. A command may fail only if the page shows it to.
func (s step) check(output string, err error) error {
	squeeze := func(line string) string { return strings.Join(strings.Fields(line), " ") }
	want := s.want
	if len(want) > 0 && strings.HasPrefix(want[0], "keelhaul: ") {
		err = nil
	}
	for line := range strings.Lines(output) {
		if len(want) == 0 {
			break
		}
		pattern := strings.ReplaceAll(regexp.QuoteMeta(squeeze(want[0])), `\.\.\.`, ".*")
		if regexp.MustCompile("^" + pattern + "$").MatchString(squeeze(line)) {
			want = want[1:]
		}
	}
	if len(want) > 0 {
		err = errors.Join(err, fmt.Errorf("no line is like %q", want[0]))
	}
	if err != nil {
		return fmt.Errorf("$ %s\n%s\n%w", s.command, output, err)
	}
	return nil
}

func clone(t *testing.T) string {
	path, err := filepath.Abs("../..")
	must.Do(t, err)
	return path
}

func read(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join(clone(t), name))
	must.Do(t, err)
	return string(text)
}

func find(t *testing.T, pattern, text string) string {
	t.Helper()
	m := regexp.MustCompile(pattern).FindStringSubmatch(text)
	if m == nil {
		t.Fatalf("nothing is like %s in:\n%s", pattern, text)
	}
	return m[1]
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	err := try()
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); err = try() {
		time.Sleep(100 * time.Millisecond)
	}
	must.Do(t, err)
}
