package disk

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLossOfTheEmptyMarkersCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		image := filled(t)
		must(t, mustOpen(t, image).Close()) // which leaves an older manifest too
		for _, lost := range []string{manifestMarker, formatMarker, "marker."} {
			files := powerCut(image)
			for name := range contents(t, files, testStore, "") {
				if strings.HasPrefix(name, lost) {
					must(t, files.Remove(testStore+name))
				}
			}
			unwritten, err := files.Create(testStore+"MANIFEST-000099", vfs.WriteCategoryUnspecified) // as a crash may leave
			must(t, err)
			must(t, unwritten.Close())

			remains, err := openRemains(files, testStore)
			if err != nil {
				t.Fatalf("without %s nothing can be salvaged: %v", lost, err)
			}
			must(t, remains.Verify())
			remains.Close()
			for life := range 3 {
				d := mustOpen(t, files)
				for i := range storedRows + life {
					if !has(d, fmt.Sprintf("row %02d", i)) {
						t.Errorf("without %s row %d is lost", lost, i)
					}
				}
				must(t, put(d, fmt.Sprintf("row %02d", storedRows+life), nil))
				files = powerCut(files)
				must(t, d.Close())
			}
		}
	})
}
