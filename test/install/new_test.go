// Package install_test begins as a user would, outside the repository: from a clone, and with
// the build tag "release" from the files that "make release" has written.
package install_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/solo"
)

var clone = must.Get(filepath.Abs("../.."))

// terminal runs scripts in a folder.
type terminal struct {
	t   *testing.T
	dir string
	env []string
}

// newTerminal starts in an empty folder, with the programs of bin.
func newTerminal(t *testing.T, bin string) terminal {
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "KEELHAUL_") })
	// With -trimpath, the build cache serves whichever folder the source is in.
	return terminal{t, t.TempDir(), append(env, "GOFLAGS=-trimpath", "GOWORK=off", "CLONE="+clone, "PATH="+bin+":"+os.Getenv("PATH"))}
}

// try stops at the first command that fails, and leaves no process behind.
func (sh terminal) try(script string) (string, error) {
	ctx, cancel := context.WithTimeout(sh.t.Context(), 8*time.Minute)
	defer cancel()
	output := must.Get(os.CreateTemp(sh.t.TempDir(), "output"))
	defer output.Close()
	cmd := exec.CommandContext(ctx, "sh", "-ec", script)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = sh.dir, sh.env, output, output
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	must.Do(sh.t, cmd.Start())
	err := cmd.Wait()
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // usually none is left
	return string(must.Get(os.ReadFile(output.Name()))), err
}

// run requires that the script succeeds, and that its output matches each pattern.
func (sh terminal) run(script string, patterns ...string) {
	sh.t.Helper()
	output, err := sh.try(script)
	for _, pattern := range patterns {
		if err == nil && !regexp.MustCompile(pattern).MatchString(output) {
			err = fmt.Errorf("the output lacks %q", pattern)
		}
	}
	if err != nil {
		sh.t.Fatalf("%s\n%s\n%v", script, output, err)
	}
}

// followReadme runs every command of a new module's README, at another loopback address.
func (sh terminal) followReadme(module string) {
	sh.t.Helper()
	sh.dir = filepath.Join(sh.dir, module)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must.Get(os.ReadFile(filepath.Join(sh.dir, "README.md"))), -1) {
		script.Write(block[1])
	}
	sh.run(strings.ReplaceAll(script.String(), "127.0.0.1", solo.IP()),
		`ok .*/account`, `invoice-1 +1 .* false .*900`, `invoice-1 +1 .* true .*900`, `owed_cents +900\n`)
	sh.run("bin/app version", "Keelhaul runtime "+program.Release+",")
}

func TestANewModuleLeadsToASecureCluster(t *testing.T) {
	sh := newTerminal(t, filepath.Dir(clustertest.Build(t, "cmd/keelhaul")))
	sh.run(`ln -s "$CLONE" clone; git init -q 'my billing'; keelhaul new 'my billing' --source clone --module example.com/billing`)
	sh.followReadme("my billing")
	sh.run(`cd 'my billing'; go mod tidy -diff; test -z "$(gofmt -l .)"`)
	sh.run(`cd 'my billing'; go mod vendor; rm ../clone; go list -deps -test ./...`, "keelhaul/internal/journal\n")
}

func TestNewRefusesAndLeavesNothingBehind(t *testing.T) {
	sh := newTerminal(t, filepath.Dir(clustertest.Build(t, "cmd/keelhaul")))
	sh.run("mkdir -p mine fresh/.git; echo module mine >mine/go.mod")
	for args, want := range map[string]string{
		`billing`:                                "give --source",
		`billing --source nowhere`:               "is not Keelhaul's source",
		`billing --source mine`:                  "another module's",
		`mine --source "$CLONE"`:                 "is not empty",
		`missing/.. --source "$CLONE"`:           "is not empty",
		`mine/go.mod --source "$CLONE"`:          "not a directory",
		`'my billing' --source "$CLONE"`:         "--module",
		`log --source "$CLONE"`:                  "--module",
		`fresh --source "$CLONE" --module 'a"b'`: "--module",
	} {
		if output, err := sh.try("keelhaul new " + args); err == nil || !strings.Contains(output, want) {
			t.Errorf("new %s: %v, %s; want a failure with %q", args, err, output, want)
		}
		sh.run("find . | LC_ALL=C sort | xargs; cat mine/go.mod", `^\. ./fresh ./fresh/.git ./mine ./mine/go.mod\nmodule mine\n$`)
	}
}
