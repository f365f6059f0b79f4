package disk

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// Opening a store rewrites its manifest, so a second power cut can meet that.
func TestPowerCutAtEverySyncOfAnOpen(t *testing.T) {
	files := vfs.NewCrashableMem()
	d := mustOpen(t, files)
	enrol(t, d)
	id := d.Node()
	must(t, d.Close())

	cuts := make(chan *vfs.MemFS, 10_000)
	random := env.Seeded(1, 0)
	d = mustOpen(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		for i := 0; i < 20 && op.Kind == errorfs.OpFileSync; i++ {
			cuts <- files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		}
		return nil
	})))
	must(t, d.Close())
	close(cuts)

	for cut := range cuts {
		d := mustOpen(t, cut)
		if d.Node() != id {
			t.Fatal("the disk lost its identity")
		}
		must(t, d.Close())
	}
}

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
