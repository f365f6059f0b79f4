package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func read(t *testing.T, file string) string {
	t.Helper()
	data, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func listed(t *testing.T) []bug {
	t.Chdir("../..")
	bugs, err := load()
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

func TestEveryMarkedTestIsListed(t *testing.T) {
	bugs := listed(t)
	var marked []string
	err := filepath.WalkDir(".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", ".venv", "node_modules", "out"}, entry.Name()):
			return fs.SkipDir
		case filepath.Dir(file) == "test/bugs/real" && !entry.IsDir(), strings.HasPrefix(file, "test/bugs/real/") && entry.Name() == "run.py",
			strings.HasSuffix(file, "_test.go") && strings.HasPrefix(read(t, file), "//go:build "+tag):
			marked = append(marked, file)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range marked {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.file == file }) {
			t.Errorf("%s is expected to fail, and %s does not list it", file, listFile)
		}
	}
	for _, b := range bugs {
		if !slices.Contains(marked, b.file) {
			t.Errorf("%s lists %s, which is missing or lacks the build tag", listFile, b.file)
		} else if b.isGo() && !testName.MatchString(read(t, b.file)) {
			t.Errorf("%s has no test whose name begins with TestBug", b.file)
		}
	}
}

// A known issue names each of its bugs by a link to a test of it.
var issueLink = regexp.MustCompile("\\[`([a-z0-9_]+)`\\]\\(([^)]+)\\)")

// byKind parts the open bugs from the limits of the fault model.
func byKind(t *testing.T) (open, limits []bug) {
	all := listed(t)
	limits, err := parse(read(t, "test/bugs/open/limits.txt"))
	if err != nil {
		t.Fatal(err)
	}
	isLimit := func(b bug) bool { return slices.ContainsFunc(limits, func(l bug) bool { return l.file == b.file }) }
	return slices.DeleteFunc(all, isLimit), limits
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	open, _ := byKind(t)
	_, section, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	wantTold(t, "README.md", section, open)
}

func TestTheFaultModelHasTheLimits(t *testing.T) {
	_, limits := byKind(t)
	_, section, _ := strings.Cut(read(t, "docs/guarantees.md"), "\n## The fault model\n")
	_, ofOldData, _ := strings.Cut(read(t, "docs/upgrading.md"), "\n## What older builds did not record\n")
	wantTold(t, "docs/guarantees.md", section+ofOldData, limits)
}

func wantTold(t *testing.T, page, text string, bugs []bug) {
	t.Helper()
	told := map[string]bool{}
	for _, link := range issueLink.FindAllStringSubmatch(text, -1) {
		told[link[1]] = true
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == link[1] && b.file == filepath.Join(filepath.Dir(page), link[2]) }) {
			t.Errorf("%s has %s, and %s has no such line for that page", page, link[0], listFile)
		}
	}
	for _, b := range bugs {
		if !told[b.name] {
			t.Errorf("%s lacks a link from `%s` to %s", page, b.name, b.file)
		}
	}
}

func TestOnlyTheListedFailureIsExpected(t *testing.T) {
	bugs, err := parse("# comment\nsure always a_test.go lost \\d+ turns\nlucky sometimes b.py lost \\d+ turns\n")
	if err != nil {
		t.Fatal(err)
	}
	sure, lucky := bugs[0], bugs[1]
	for _, run := range []struct {
		exit   int
		output string
		want   outcome
	}{
		{1, "lost 3 turns", shown},
		{0, "lost 0 turns", passed},
		{1, "the cluster did not start", otherwise},
		{2, "lost 3 turns\npanic: oh", otherwise},
		{1, "lost 3 turns\nTraceback (most recent call last):", otherwise},
	} {
		got := sure.judge(run.exit, run.output)
		if got != run.want || sure.expects(got) != (got == shown) || !lucky.expects(got) {
			t.Errorf("exit %d with %q: %s, want %s", run.exit, run.output, got, run.want)
		}
	}
	for _, output := range []string{"    print('lost 3 turns'\nSyntaxError: '(' was never closed", "# example\n./main.go:7:2: undefined: x\nTraceback (most recent call last):"} {
		if got := lucky.judge(1, output); got != unbuilt {
			t.Errorf("a script that printed %q: %s", output, got)
		}
	}
	if sure.expects(unbuilt) || lucky.expects(unbuilt) {
		t.Error("a test that does not build is expected")
	}
	if _, err := parse("sure always a_test.go\n"); err == nil {
		t.Error("a line without a pattern is taken")
	}
}
