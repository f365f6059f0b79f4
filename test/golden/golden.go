// Package golden holds the formats still: what earlier versions wrote to disks and
// sent to peers is kept as files, and today's code must understand it.
//
// A version's files bind once they are sealed. Until then its formats may change, and the tests only
// read back what today's code writes. "make golden" writes the files of the current versions, and "make seal"
// lists them in testdata/sealed.txt with their checksums. From then on a change of format
// fails the tests until it has a new version: see CONTRIBUTING.md.
package golden

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the golden files")

// seal returns the checksum with which a file is sealed, if it is.
func seal(t testing.TB, path string) (sum string, sealed bool) {
	list, err := os.ReadFile(filepath.Join(filepath.Dir(path), "sealed.txt"))
	must(t, err)
	for line := range strings.Lines(string(list)) {
		if sum, name, _ := strings.Cut(strings.TrimSpace(line), "  "); name == filepath.Base(path) {
			return sum, true
		}
	}
	return "", false
}

// advice says what to do when the code no longer agrees with a file.
func advice(t testing.TB, path string) string {
	if _, sealed := seal(t, path); sealed {
		return "That version is sealed: keep to its format, and give a new one a new version (see CONTRIBUTING.md)"
	}
	return "Today's code does not read back what it writes"
}

// Keep returns the contents of a sealed file. For any other it returns what produce gives, and under -update writes that.
func Keep(t testing.TB, path string, produce func() []byte) []byte {
	t.Helper()
	if _, sealed := seal(t, path); sealed {
		data, err := os.ReadFile(path)
		must(t, err)
		return data
	}
	data := produce()
	if *update {
		must(t, os.WriteFile(path, data, 0o644))
	}
	return data
}

// versions returns the contents of the sealed files that match a pattern, by path.
func versions(t testing.TB, pattern string) map[string][]byte {
	paths, err := filepath.Glob(pattern)
	must(t, err)
	kept := map[string][]byte{}
	for _, path := range paths {
		if _, sealed := seal(t, path); sealed {
			kept[path] = Keep(t, path, nil)
		}
	}
	return kept
}

// Same fails the test at the first line in which got is not as the file has it.
func Same(t testing.TB, path, got, want string) {
	t.Helper()
	gotLines, wantLines := strings.Split(got+"\n(end)", "\n"), strings.Split(want+"\n(end)", "\n")
	for i := range min(len(gotLines), len(wantLines)) {
		if gotLines[i] != wantLines[i] {
			t.Fatalf("%s: a format has changed. %s.\n got %s\nwant %s", path, advice(t, path), gotLines[i], wantLines[i])
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
