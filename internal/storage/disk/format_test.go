package disk

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An earlier program refuses any folder that names a format other than its own.
func TestAnEarlierFormatOpensOnlyOnceItIsConverted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		enrol(t, d)
		must(t, d.Close())
		name := testDir + "/" + formatName(format)
		must(t, files.Remove(name))

		before := files.String()
		_, err := Open(d.env, testDir, "n1")
		wantError(t, err, "has not been upgraded")
		earlier, err := OpenEarlier(d.env, testDir)
		must(t, err)
		var read Identity
		visit := func(r *Remains) (bool, error) { read = r.Identity; return true, nil }
		wantError(t, earlier.Read("n2", visit), "use --name n1")
		if must(t, earlier.Read("n1", visit)); read.Node != d.Node() || files.String() != before {
			t.Errorf("it has read %+v, and the folder holds:\n%v", read, files)
		}
		must(t, earlier.Convert())
		must(t, earlier.Close())

		again := mustOpen(t, files)
		defer again.Close()
		if _, err := files.Stat(testDir + "/" + formatName(convertedFormat)); err != nil || again.Node() != d.Node() {
			t.Errorf("after the upgrade, node %v is %v, and its folder holds:\n%v", d.Node(), again.Node(), files)
		}
	})
}
