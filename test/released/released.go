// Package released gives tests the sources and the programs of Keelhaul's releases, from git's history.
// Both are kept in the user's cache folder, so only the first run builds them.
package released

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

// A Release is a commit that users have run.
type Release struct {
	Commit         string
	FolderFormat   int
	ClusterVersion int
}

// All has every release, oldest first.
var All = []Release{
	{"d9d029f", 1, 2}, {"4401034", 2, 2}, {"379c13b", 3, 6}, {"3d76f26", 3, 10}, {"79a1140c", 5, 11}, {"5002eb52", 5, 12},
	{"0c2b6e74", 5, 13},
}

// Source returns the folder of the release's files, which must not be changed.
func (r Release) Source(t testing.TB) string {
	t.Helper()
	return cached(t, r.Commit, func(dir string) { r.unpack(t, dir) })
}

// Build compiles one of the release's programs, and returns its path. The folders in added
// are first copied to it from today's tree, for a program that must be the same on every release.
func (r Release) Build(t testing.TB, program string, added ...string) string {
	t.Helper()
	sum := sha256.New()
	fmt.Fprintln(sum, program)
	for _, dir := range added {
		files := os.DirFS(filepath.Join(root(t), dir))
		must.Do(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				fmt.Fprintf(sum, "%s %q\n", path, must.Get(fs.ReadFile(files, path)))
			}
			return err
		}))
	}
	name := filepath.Base(program)
	dir := cached(t, fmt.Sprintf("%s-%s-%x", r.Commit, name, sum.Sum(nil)[:8]), func(out string) {
		source := t.TempDir()
		r.unpack(t, source)
		for _, dir := range added {
			must.Do(t, os.RemoveAll(filepath.Join(source, dir)))
			must.Do(t, os.CopyFS(filepath.Join(source, dir), os.DirFS(filepath.Join(root(t), dir))))
		}
		run(t, source, "go", "build", "-trimpath", "-buildvcs=false", "-pgo=off", "-ldflags=-w", "-o", filepath.Join(out, name), "./"+program)
	})
	return filepath.Join(dir, name)
}

func (r Release) unpack(t testing.TB, dir string) {
	t.Helper()
	clustertest.Need(t, "the whole of git's history", exec.Command("git", "cat-file", "-e", r.Commit).Run())
	archive := filepath.Join(t.TempDir(), "source.tar")
	run(t, root(t), "git", "archive", "-o", archive, r.Commit)
	run(t, dir, "tar", "-xf", archive)
}

// cached returns a folder that fill has made, now or in an earlier run. It appears whole or not at all.
func cached(t testing.TB, name string, fill func(dir string)) string {
	t.Helper()
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	cache, err := os.UserCacheDir()
	must.Do(t, err)
	dir := filepath.Join(cache, "keelhaul-releases", name)
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	must.Do(t, os.MkdirAll(filepath.Dir(dir), 0o755))
	draft, err := os.MkdirTemp(filepath.Dir(dir), "draft-")
	must.Do(t, err)
	defer os.RemoveAll(draft)
	fill(draft)
	if err := os.Rename(draft, dir); !errors.Is(err, fs.ErrExist) { // another test was quicker
		must.Do(t, err)
	}
	return dir
}

// root is the repository's, also for a test of the connector's module.
func root(t testing.TB) string {
	return run(t, "", "go", "list", "-m", "-f", "{{.Dir}}", "github.com/keelhaul/keelhaul")
}

func run(t testing.TB, dir string, command ...string) string {
	t.Helper()
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return strings.TrimSpace(string(output))
}
