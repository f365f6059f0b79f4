package install_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/test/must"
)

// pip, npm and Helm install from a clone too, and read only their own manifests.
func TestManifestsHaveTheReleasesVersion(t *testing.T) {
	for file, line := range map[string]string{
		"clients/python/pyproject.toml":   `version = %q`,
		"clients/typescript/package.json": `  "version": %q,`,
		"deploy/helm/keelhaul/Chart.yaml": "version: %s\nappVersion: %[1]q",
		"CHANGELOG.md":                    "## %s",
	} {
		want := fmt.Sprintf(line, program.Release)
		if !strings.Contains(string(must.Get(os.ReadFile(filepath.Join(clone, file)))), "\n"+want+"\n") {
			t.Errorf("%s lacks the line %s", file, want)
		}
	}
}
