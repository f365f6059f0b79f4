package disk

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memmap"
)

func TestNewGenerationCountsAsAReboot(t *testing.T) {
	var (
		machine memmap.Machine
		files   = vfs.NewCrashableMem()
		first   *Disk
	)
	for i, life := range []struct {
		atStart, atEnd uint64
		want           PageVerdict
		untrusted      bool
		restored       bool
	}{
		{want: PageLost},
		{atStart: 7, atEnd: 7, want: PageAgrees}, // the page is from a build that did not ask, or could not
		{atStart: 7, atEnd: 0, want: PageAgrees},
		{atStart: 0, atEnd: 7, want: PageAgrees},
		{atStart: 8, atEnd: 8, want: PageLost, untrusted: true},
		{atStart: 8, atEnd: 8, want: PageLost}, // a restart does not bring the proof back
		{atStart: 8, atEnd: 9, want: PageAgrees, restored: true},
		{want: PageLost},
	} {
		generation := life.atStart
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Map, e.Generation = files, machine.Process(), func() uint64 { return generation }
		d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithPage("/run/page"))
		must(t, err)
		if first == nil {
			first = d
			enrol(t, d)
		}
		if got := d.Origin().Verdict; got != life.want || d.Node() != first.Node() {
			t.Errorf("life %d: verdict %d, want %d; on the same disk: %v", i, got, life.want, d.Node() == first.Node())
		}
		if !life.untrusted {
			d.Trust()
			must(t, put(d, "key", nil))
		}
		generation = life.atEnd
		if got := d.Restored(); got != life.restored || errors.Is(d.Err(), ErrReverted) != life.restored {
			t.Errorf("life %d: restored: %v, and the disk says %v", i, got, d.Err())
		}
		_ = d.Close() // it may have failed
		machine.Kill()
	}
}

// Earlier programs share the page, at an upgrade and on the way back. And a count that cannot be compared proves nothing.
func TestGenerationIsKeptBesideThePage(t *testing.T) {
	var (
		machine memmap.Machine
		files   = vfs.NewCrashableMem()
	)
	for i, want := range []PageVerdict{PageLost, PageAgrees, PageLost} {
		e, mapFile := env.System(slog.New(slog.DiscardHandler)), machine.Process()
		e.FS, e.Generation = files, func() uint64 { return 7 }
		e.Map = func(path string, size int) ([]byte, func(), error) {
			if path == "/run/page" && size != 32 {
				t.Errorf("the page has %d bytes, and had 32 when it was sealed", size)
			} else if path != "/run/page" && i == 2 {
				return nil, nil, syscall.ENOSPC
			}
			return mapFile(path, size)
		}
		d, err := Open(e, testDir, "n1", WithMemory(4<<20), WithPage("/run/page"))
		must(t, err)
		if i == 0 {
			enrol(t, d)
		}
		if got := d.Origin().Verdict; got != want {
			t.Errorf("life %d: verdict %d, want %d", i, got, want)
		}
		d.Trust()
		must(t, put(d, "key", nil))
		must(t, d.Close())
		machine.Kill()
	}
}
