package env

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func newRunDir(t *testing.T) RunDir {
	if !inMemory(string(DefaultRunDir)) {
		t.Skip("this machine has no tmpfs at ", DefaultRunDir)
	}
	dir, err := os.MkdirTemp(string(DefaultRunDir), "keelhaul-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return RunDir(dir)
}

func reserve(t *testing.T, r RunDir, data string) (page string, release func()) {
	t.Helper()
	page, release, err := r.Reserve(data)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return page, release
}

func TestEachDataFolderHasOnePageAndOneHolder(t *testing.T) {
	r, data := newRunDir(t), t.TempDir()
	page, release := reserve(t, r, data)
	if other, _ := reserve(t, r, t.TempDir()); other == page {
		t.Error("two data folders share a page")
	}
	if _, _, err := r.Reserve(data); err == nil {
		t.Error("a page has two holders")
	}
	release()
	if again, _ := reserve(t, r, data+"/."); again != page {
		t.Errorf("the page was %s, and is now %s", page, again)
	}
}

func TestPagesOfFoldersThatAreGoneAreSwept(t *testing.T) {
	r, dir := newRunDir(t), t.TempDir()
	gone, release := reserve(t, r, filepath.Join(dir, "gone"))
	release()
	stopped, release := reserve(t, r, dir)
	release()
	starting, _ := reserve(t, r, filepath.Join(dir, "not made yet"))
	reserve(t, r, t.TempDir())
	for page, want := range map[string]bool{gone: false, gone + linkSuffix: false, stopped: true, starting: true} {
		if _, err := os.Lstat(page); (err == nil) != want {
			t.Errorf("%s: %v; want it kept: %v", page, err, want)
		}
	}
}

func TestPageThatCouldBeForgedIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, RunDir) error{
		"open parent": func(_ *testing.T, r RunDir) error { return os.Chmod(string(r), 0o777) },
		"link":        func(t *testing.T, r RunDir) error { return os.Symlink(t.TempDir(), r.private()) },
		"open folder": func(_ *testing.T, r RunDir) error {
			_ = os.Mkdir(r.private(), 0o700)
			return os.Chmod(r.private(), 0o777)
		},
		"another user's folder": func(t *testing.T, r RunDir) error {
			if os.Geteuid() != 0 {
				t.Skip("only root can give a folder away")
			}
			_ = os.Mkdir(r.private(), 0o700)
			return os.Chown(r.private(), 1, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRunDir(t)
			if err := prepare(t, r); err != nil {
				t.Fatal(err)
			}
			if _, _, err := r.Reserve(t.TempDir()); err == nil {
				t.Error("it was accepted")
			}
		})
	}
}

func TestRunDirMustBeInMemory(t *testing.T) {
	if _, _, err := RunDir("/proc").Reserve(t.TempDir()); err == nil || !strings.Contains(err.Error(), "tmpfs") {
		t.Errorf("got %v", err)
	}
}
