package disk

import (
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
