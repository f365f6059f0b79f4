package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

func TestBugTwoNodesShareAFolder(t *testing.T) {
	open := func(dir string) (*Disk, error) { return Open(env.System(slog.New(slog.DiscardHandler)), dir, "n1") }
	dir, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	must(t, os.Symlink(dir, link))
	first, err := open(dir)
	must(t, err)
	if _, err := open(link); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("a second start on a live folder gave %v", err)
	}
	must(t, first.Close())
	second, err := open(link)
	must(t, err)
	must(t, second.Close())
}
