package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The code moves on, and this says at once if it has left a sabotage behind: one
// whose text is gone, or that no longer compiles.
func TestEverySafeguardIsStillThere(t *testing.T) {
	t.Chdir("../..")
	overlay, err := writeOverlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-overlay", overlay, "./internal/...").CombinedOutput(); err != nil {
		t.Errorf("the sabotaged code does not build: %v\n%s", err, output)
	}
}

func TestEverySafeguardsTestIsWhereItSays(t *testing.T) {
	t.Chdir("../..")
	sources := map[string]string{}
	for _, s := range safeguards {
		pkg := s.testPackage()
		if sources[pkg] == "" {
			files, _ := filepath.Glob(pkg + "/*_test.go") // the pattern is sound
			for _, file := range files {
				text, err := os.ReadFile(file)
				if err != nil {
					t.Fatal(err)
				}
				sources[pkg] += string(text)
			}
		}
		if !strings.Contains(sources[pkg], "func "+s.test+"(") {
			t.Errorf("%s: %s has no %s", s.name, pkg, s.test)
		}
	}
}

// The name is the switch. Two safeguards of one name would be broken together, and either's test would pass for both.
func TestEverySafeguardHasASwitchOfItsOwn(t *testing.T) {
	seen := map[string]bool{intact: true}
	for _, s := range safeguards {
		if seen[s.name] || !strings.Contains(s.put, "BROKEN") {
			t.Errorf("%q has none", s.name)
		}
		seen[s.name] = true
	}
}
