package env

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

// A file stands in for the device. The offsets are written out, so that they are not the code's own.
func TestGenerationFollowsOnlyTheCounterOfSnapshots(t *testing.T) {
	const disruptions, flags, snapshots = 16, 24, 104
	device := filepath.Join(t.TempDir(), "vmclock0")
	if _, err := OpenGeneration(device); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("without a device: %v", err)
	}
	f, err := os.Create(device)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	store := func(at int64, value uint64) {
		if _, err := f.WriteAt(binary.LittleEndian.AppendUint64(nil, value), at); err != nil {
			t.Fatal(err)
		}
	}
	opens := func(what string, wantReader, wantErr bool) func() uint64 {
		t.Helper()
		generation, err := OpenGeneration(device)
		if (generation != nil) != wantReader || (err != nil) != wantErr {
			t.Fatalf("%s: a reader: %v, and the error %v", what, generation != nil, err)
		}
		return generation
	}
	opens("empty", false, true)
	store(4088, 0)
	opens("zeros", false, true)
	store(0, 4096<<32|0x4b4c4356)
	store(8, 2)
	opens("a later version", false, true)
	store(8, 0xff<<16|1)
	store(flags, 0xff)
	opens("no counter", false, false)
	store(flags, 0x300)
	generation := opens("a counter", true, false)

	first := generation()
	if store(disruptions, 1); first == 0 || generation() != first {
		t.Errorf("a migration made %d of %d", generation(), first)
	}
	if store(snapshots, 1); generation() == 0 || generation() == first {
		t.Errorf("a snapshot made %d of %d", generation(), first)
	}
	if store(flags, 0); generation() != 0 {
		t.Errorf("it is %d under a hypervisor that keeps no count", generation())
	}
}
