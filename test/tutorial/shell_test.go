package tutorial_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// shell is a terminal that starts in an empty folder. Each command has a process
// of its own, and hands its folder and its exports to the next in a file.
type shell struct {
	t       *testing.T
	session string
}

func newShell(t *testing.T) shell {
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	sh := shell{t, filepath.Join(t.TempDir(), "session")}
	// The repository's go.sum has vouched for these modules, so this works offline.
	must.Do(t, os.WriteFile(sh.session, fmt.Appendf(nil, "export GONOSUMDB='*' GOWORK=off\ncd '%s'\n", t.TempDir()), 0o600))
	return sh
}

func (sh shell) command(line string) *exec.Cmd {
	const keep = `status=$?; { export -p; echo "cd '$PWD'"; } >"$0.new"; mv "$0.new" "$0"; exit $status` // a command in the background may be reading it
	cmd := exec.CommandContext(sh.t.Context(), "sh", "-c", ". \"$0\"\n"+line+"\n"+keep, sh.session)
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "KEELHAUL_") { // those are for some other cluster
			cmd.Env = append(cmd.Env, variable)
		}
	}
	return cmd
}

// run returns a command's output, and then its errors.
func (sh shell) run(line string) (string, error) {
	var stdout, stderr strings.Builder
	cmd := sh.command(line)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	return stdout.String() + stderr.String(), err
}

func (sh shell) must(line string) string {
	sh.t.Helper()
	output, err := sh.run(line)
	must.Do(sh.t, step{command: line}.check(output, err))
	return output
}

func (sh shell) save(name, text string) {
	path := filepath.Join(strings.TrimSpace(sh.must("pwd")), name)
	must.Do(sh.t, os.MkdirAll(filepath.Dir(path), 0o700))
	must.Do(sh.t, os.WriteFile(path, []byte(text), 0o600))
}

// start runs a command in another terminal, which gets Ctrl-C when the test ends.
func (sh shell) start(line string) (output func() string) {
	file, err := os.CreateTemp(sh.t.TempDir(), "output")
	must.Do(sh.t, err)
	defer file.Close()
	cmd := sh.command("exec " + line)
	cmd.Stdout, cmd.Stderr = file, file
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	must.Do(sh.t, cmd.Start())
	sh.t.Cleanup(func() { _ = cmd.Wait() }) // the error only repeats that it was interrupted
	return func() string {
		text, _ := os.ReadFile(file.Name())
		return string(text)
	}
}
