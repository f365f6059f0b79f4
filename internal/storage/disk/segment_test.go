package disk

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestSmallSyncsDoNotGrowTheLogAndSurviveBeingTorn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rows = 500
		files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var torn *vfs.MemFS
		d := mustOpen(t, inject(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
				torn = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 70, RNG: random})
			}
			return nil
		})))
		defer d.Close()
		enrol(t, d)

		sizes := map[int64]bool{}
		for i := range rows {
			must(t, put(d, fmt.Sprint(i), noise(200)))
			info, err := files.Stat(newestLog(t, files))
			must(t, err)
			grew := !sizes[info.Size()]
			if sizes[info.Size()] = true; grew || i%20 == 0 {
				crashed := mustOpen(t, torn)
				if i > 0 && !has(crashed, fmt.Sprint(i-1)) {
					t.Errorf("a power cut during write %d lost the one before", i)
				}
				must(t, crashed.Close())
			}
		}
		if len(sizes) > 1 {
			t.Errorf("the log had %d sizes in %d syncs", len(sizes), rows)
		}
	})
}
