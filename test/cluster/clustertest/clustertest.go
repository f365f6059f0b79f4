// Package clustertest gives a test a cluster of real processes.
package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
)

// logLines is how much of each node's log a failed test shows.
const logLines = 40

// Start returns a whole cluster, which ends with the test. It builds Program and
// makes Dir unless config has them. A node that panics fails the test.
func Start(t testing.TB, config cluster.Config) *cluster.Cluster {
	t.Helper()
	if config.Isolate {
		NeedIsolation(t)
	}
	if config.Program == "" {
		config.Program = Build(t, "examples/parcelwise")
	}
	if config.Dir == "" {
		config.Dir = t.TempDir()
	}
	t.Cleanup(func() { ShowLogs(t, config.Dir) })
	c, err := cluster.Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Close(); err != nil {
			t.Error(err)
		}
		for _, n := range c.Nodes {
			if err := n.Crashed(); err != nil {
				t.Error(err)
			}
		}
	})
	return c
}

// Build compiles one of the repository's programs and returns its path. It
// skips the test under -short, since whatever needs a program is not short.
func Build(t testing.TB, dir string) string {
	t.Helper()
	if testing.Short() {
		t.Skip("skipped under -short: it runs real processes")
	}
	program := filepath.Join(t.TempDir(), filepath.Base(dir))
	build := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-ldflags=-w", "-o", program, "github.com/keelhaul/keelhaul/"+dir)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", dir, err, output)
	}
	return program
}

// NeedIsolation is [Need] for a test that drops packets or fills a disk.
func NeedIsolation(t testing.TB) {
	t.Helper()
	Need(t, "to drop packets or fill a disk", cluster.CanIsolate())
}

// Need skips the test if looking for something that it needs gave an error. Under
// CI it fails the test instead, so that the coverage cannot lapse unnoticed.
func Need(t testing.TB, what string, err error) {
	t.Helper()
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("CI must run this test, which needs %s: %v", what, err)
	} else if err != nil {
		t.Skipf("skipped: it needs %s: %v", what, err)
	}
}

// ShowLogs prints the end of each log in dir, if the test has failed.
func ShowLogs(t testing.TB, dir string) {
	t.Helper()
	if !t.Failed() {
		return
	}
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		lines := strings.Split(string(log), "\n")
		t.Logf("%s ends:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-logLines):], "\n"))
	}
}
