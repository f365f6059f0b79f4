package files

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestAnInterruptedSyncIsMadeAgain(t *testing.T) {
	const child = "TEST_UNDER_STRACE"
	if os.Getenv(child) != "" {
		file := must.Get(realFS.Create(filepath.Join(t.TempDir(), "log"), vfs.WriteCategoryUnspecified))
		must.Do(t, file.SyncData())
		must.Do(t, file.Close())
		return
	}
	if _, err := exec.LookPath("strace"); err != nil && os.Getenv("CI") != "true" {
		t.Skip("skipped: strace is not installed")
	}
	cmd := exec.Command("strace", "-f", "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=EINTR:when=1",
		os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), child+"=yes")
	if output, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(output), "INJECTED") {
		t.Errorf("%v\n%s", err, output)
	}
}
