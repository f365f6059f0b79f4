// Package clients_test runs the Python and TypeScript clients: their own tests,
// and then programs in each language against clusters whose nodes fail.
package clients_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	actors   = 3  // that each program sends to and watches
	progress = 10 // turns that each must have between one fault and the next
	patience = 5 * time.Minute
)

func TestPython(t *testing.T) {
	t.Parallel()
	python := pythonWorkspace(t)
	run(t, python("-m", "unittest", "discover", "-s", "tests"))
	killNodesUnder(t, python("tests/under_faults.py"))
	failHostsUnder(t, func() *exec.Cmd { return python("tests/many_actors.py") })
}

func TestChainsKeepTheirOrderThroughFailovers(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, program *exec.Cmd) {
		c := clustertest.Start(t, cluster.Config{Secure: true})
		failHosts(t, c, program, c.Nodes[0].URL)
	}
	t.Run("Python", func(t *testing.T) { play(t, pythonWorkspace(t)("tests/bursts.py")) })
	t.Run("TypeScript", func(t *testing.T) {
		in := typeScriptWorkspace(t)
		run(t, in("npm", "run", "prepare"))
		run(t, in("node_modules/.bin/tsc", "-p", "test"))
		play(t, in("node", "build/bursts.js"))
	})
}

func TestTypeScript(t *testing.T) {
	t.Parallel()
	in := typeScriptWorkspace(t)
	run(t, in("npm", "test")) // which checks the types first
	killNodesUnder(t, in("node", "build/under_faults.js"))
	failHostsUnder(t, func() *exec.Cmd { return in("node", "build/many_actors.js") })
}

// pythonWorkspace returns a way to run Python in a copy of its client.
func pythonWorkspace(t *testing.T) func(args ...string) *exec.Cmd {
	return pythonWorkspaceOf(t, "../../clients")
}

func pythonWorkspaceOf(t *testing.T, clients string) func(args ...string) *exec.Cmd {
	clustertest.Need(t, "Python 3.10 or later", exec.Command("python3", "-c", "import ssl, sys; sys.exit(sys.version_info < (3, 10))").Run())
	dir := workspace(t, clients, "python", "src", "tests")
	return func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "python3", append([]string{"-u", "-X", "utf8"}, args...)...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PYTHONPATH=src")
		return cmd
	}
}

// typeScriptWorkspace returns a way to run any command in a copy of the TypeScript client.
func typeScriptWorkspace(t *testing.T) func(args ...string) *exec.Cmd {
	return typeScriptWorkspaceOf(t, "../../clients")
}

func typeScriptWorkspaceOf(t *testing.T, clients string) func(args ...string) *exec.Cmd {
	clustertest.Need(t, "Node.js 20 or later", exec.Command("node", "-e", "process.exit(parseInt(process.versions.node) < 20 ? 1 : 0)").Run())
	modules, err := filepath.Abs("../../clients/typescript/node_modules")
	must.Do(t, err)
	_, err = os.Stat(filepath.Join(modules, "typescript"))
	clustertest.Need(t, "the TypeScript compiler, which 'make clients' installs", err)

	dir := workspace(t, clients, "typescript", "src", "test", "package.json", "tsconfig.json")
	must.Do(t, os.Symlink(modules, filepath.Join(dir, "node_modules")))
	return func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Dir = dir
		return cmd
	}
}

// workspace copies parts of a client to a folder where it may leave files. That
// also tells Go's test cache what the test depends on.
func workspace(t *testing.T, clients, client string, parts ...string) string {
	dir := filepath.Join(t.TempDir(), client)
	must.Do(t, os.Mkdir(dir, 0o700))
	for _, part := range append(parts, "../testdata") {
		from, to := filepath.Join(clients, client, part), filepath.Join(dir, part)
		if data, err := os.ReadFile(from); err == nil {
			must.Do(t, os.WriteFile(to, data, 0o600))
		} else if !errors.Is(err, fs.ErrNotExist) { // the first release has no testdata
			must.Do(t, os.CopyFS(to, os.DirFS(from)))
		}
	}
	return dir
}

// killNodesUnder kills every node in turn, so whichever the program is using.
func killNodesUnder(t *testing.T, program *exec.Cmd) {
	c := clustertest.Start(t, cluster.Config{Secure: true})
	program.Args = append(program.Args, c.Keys.Path(keys.CAFile), c.Keys.Path(keys.AdminTokenFile))
	for _, n := range c.Nodes {
		program.Args = append(program.Args, n.URL)
	}
	during(t, program, actors, func(ctx context.Context, turns *tally) {
		for _, n := range c.Nodes {
			turns.await(ctx, t, "before "+n.Name+" was killed")
			n.Kill()
			turns.await(ctx, t, "while "+n.Name+" was dead")
			must.Do(t, n.Start())
			must.Do(t, c.AwaitWhole(ctx))
		}
	})
}

// during runs a program for as long as the faults take. The program checks its own
// answers, and prints an actor's key for each turn.
func during(t *testing.T, program *exec.Cmd, actors int, faults func(context.Context, *tally)) {
	program.Stderr = t.Output()
	stdin, err := program.StdinPipe()
	must.Do(t, err)
	stdout, err := program.StdoutPipe()
	must.Do(t, err)
	must.Do(t, program.Start())

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	context.AfterFunc(ctx, func() { _ = program.Process.Kill() })
	turns := tally{actors: actors}
	var reader sync.WaitGroup
	reader.Go(func() {
		turns.count(stdout)
		if err := program.Wait(); err != nil {
			t.Errorf("the program failed: %v", err)
		}
		cancel()
	})
	defer reader.Wait()
	defer cancel()

	faults(ctx, &turns)
	must.Do(t, stdin.Close())
	reader.Wait()
}

// tally counts each actor's turns since the last await.
type tally struct {
	actors int

	mu    sync.Mutex
	turns map[string]int
}

func (y *tally) count(output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		y.mu.Lock()
		if y.turns != nil {
			y.turns[lines.Text()]++
		}
		y.mu.Unlock()
	}
}

func (y *tally) await(ctx context.Context, t *testing.T, when string) {
	t.Helper()
	y.mu.Lock()
	y.turns = map[string]int{}
	y.mu.Unlock()
	for moving := 0; moving < y.actors; {
		select {
		case <-ctx.Done():
			t.Fatalf("only %d of %d actors made progress %s", moving, y.actors, when)
		case <-time.After(20 * time.Millisecond):
		}
		y.mu.Lock()
		moving = 0
		for _, n := range y.turns {
			if n >= progress {
				moving++
			}
		}
		y.mu.Unlock()
	}
}

func run(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
}
