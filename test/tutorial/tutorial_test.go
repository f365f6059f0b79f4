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

// TestTutorial saves each file and runs each command. It departs from the page only in what the
// reader has to fill in, in the loopback address, and in writing nothing in or beside the clone.
func TestTutorial(t *testing.T) {
	t.Parallel()
	_, err := exec.LookPath("curl")
	clustertest.Need(t, "curl", err)
	sh := newShell(t)
	sh.must("mkdir clone && cd clone")
	page := strings.NewReplacer(
		"go build -o bin/", fmt.Sprintf(`go build -C '%s' -o "$PWD/bin/"`, clone(t)),
		"--source .", fmt.Sprintf("--source '%s'", clone(t)),
		"127.0.0.1", solo.IP(),
	).Replace(read(t, "docs/tutorial.md"))

	var host string // its number
	var stopped bool
	for _, b := range blocks(page) {
		if name := regexp.MustCompile(`^(?://|#) (\S+)\n`).FindStringSubmatch(b.text); name != nil {
			sh.save(name[1], b.text)
			continue
		}
		for _, s := range b.steps() {
			s.command = strings.NewReplacer("HOST", "n"+host, " N ", " "+host+" ", "770N", "770"+host).Replace(s.command)
			switch verb := strings.Fields(s.command)[1]; {
			case strings.HasSuffix(s.command, " &"):
				sh.start(strings.TrimSuffix(s.command, " &"))
			case s.command == "kill $(cat n?.pid)":
				checkBeyondThePage(sh)
				sh.must(s.command)
				stopped = true
			case verb == "get":
				// We type faster than mail arrives, or a node restarts.
				eventually(t, func() error { return s.check(sh.run(s.command)) })
			default:
				output, err := sh.run(s.command)
				must.Do(t, s.check(output, err))
				if verb == "placement" {
					host = find(t, `(?m)^\d+ +n(\d) `, output)
				}
			}
		}
	}
	if !stopped {
		t.Error("the page does not stop its nodes")
	}
}

// checkBeyondThePage tries what a reader would do next, while the tutorial's cluster still runs.
func checkBeyondThePage(sh shell) {
	healthy := step{"keelhaul status", []string{"... the cluster is healthy."}}
	eventually(sh.t, func() error { return healthy.check(sh.run(healthy.command)) })

	sh.save("visit/main.go", read(sh.t, "test/tutorial/testdata/visit.go"))
	for _, s := range []step{
		{`curl -sS --noproxy '*' --cacert keys/ca.crt --oauth2-bearer "$(cat keys/admin.token)" "${KEELHAUL_URL##*,}/v1/actors/meter/elm-7/park" ` +
			`-H 'Idempotency-Key: visit-1' -d '{"driver": "ada", "seconds": 3600}'`,
			[]string{`{"position":1,"token":...,"duplicate":true,"reply":{"cents":350}}`}},
		{"keelhaul history meter/elm-7", []string{
			`1 ... id visit-1... park applied {"driver":"ada","seconds":3600}`,
			`2 ... id visit-2... park refused: taken by ada {"driver":"bob","seconds":60}`}},
		{"go run ./visit", []string{"parked for 50 cents", "turn 1 was park", "turn 2 was expire"}},
	} {
		must.Do(sh.t, s.check(sh.run(s.command)))
	}
}

// The manual's saga is an excerpt, so that it is compiled and tested.
func TestTheSagaIsAsInItsPackage(t *testing.T) {
	const file = "examples/saga/booking.go"
	excerpt := find(t, "(?s)// From "+file+"\n(.*?)```", read(t, "docs/actors.md"))
	if !strings.Contains(read(t, file), excerpt) {
		t.Errorf("docs/actors.md quotes what is not in %s", file)
	}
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
	for _, flags := range []string{"--nodes 1 --http 127.0.0.1:0", "--http " + solo.IP() + ":7700"} {
		dev := sh.start("./readme dev " + flags)
		eventually(t, func() error {
			return step{want: []string{"The cluster is ready at ...", "n1 http....log"}}.check(dev(), nil)
		})

		sh.must("kill -9 " + find(t, `n1 +http\S+ +(\d+)`, dev()))
		eventually(t, func() error { return step{want: []string{"Started n1 again, with PID ..."}}.check(dev(), nil) })
	}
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
	if len(want) > 0 && (strings.HasPrefix(want[0], "keelhaul: ") || strings.HasPrefix(want[0], "keelhaul-node: ")) {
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
