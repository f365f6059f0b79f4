package disk

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestRoomIsJudgedByBytes(t *testing.T) {
	const mib, gib = 1 << 20, 1 << 30
	for _, c := range []struct {
		free, size, buffer uint64
		was, want          ident.Room
	}{
		{5 * gib, 4000 * gib, 256 * mib, ident.RoomGone, ident.RoomAmple},
		{3 * gib, 4000 * gib, 256 * mib, ident.RoomAmple, ident.RoomLow},
		{520 * mib, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomAmple},
		{520 * mib, 100 * gib, 21 * mib, ident.RoomLow, ident.RoomLow},
		{250 * mib, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomSpent},
		{0, 100 * gib, 21 * mib, ident.RoomAmple, ident.RoomGone},
		{100 * mib, 256 * mib, 21 * mib, ident.RoomAmple, ident.RoomAmple},
		{0, 0, 21 * mib, ident.RoomAmple, ident.RoomAmple}, // a file system that gives no figures
	} {
		if got := roomOf(vfs.DiskUsage{AvailBytes: c.free, TotalBytes: c.size}, c.buffer, c.was); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// A start that runs out of room must keep none, so that room which is made a little at a time adds up.
func TestBugFullDiskEatsTheRoomThatIsMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func(files vfs.FS) (*Disk, error) {
			e := env.System(slog.New(slog.DiscardHandler))
			e.FS, e.Metrics = files, prometheus.NewRegistry()
			return Open(e, testDir, "n1", WithMemory(64<<20))
		}
		files := vfs.NewCrashableMem()
		d, err := open(files)
		must(t, err)
		enrol(t, d)
		random := rand.NewChaCha8([32]byte{})
		for i := range 1400 {
			value := make([]byte, 10<<10)
			random.Read(value)
			must(t, put(d, fmt.Sprint("row ", i), value))
		}
		must(t, d.Close())

		const plenty = 1 << 40
		trial := &scarceFS{FS: powerCut(files)}
		trial.room.Store(plenty)
		d, err = open(trial)
		must(t, err)
		must(t, d.Close())
		enough := plenty - trial.room.Load()

		full := &scarceFS{FS: files}
		step := enough / 4
		for made := step; made <= 10*enough; made += step {
			full.room.Add(step)
			if d, err = open(full); err == nil {
				must(t, d.Close())
				return
			} else if !errors.Is(err, syscall.ENOSPC) {
				t.Fatal(err)
			}
		}
		t.Errorf("a start needs at most %d KiB. Ten times that was made, %d KiB before each start; %d KiB are left, and it says: %v",
			enough>>10, step>>10, full.room.Load()>>10, err)
	})
}

// scarceFS has only so much room for new files, and gets back that of removed ones.
type scarceFS struct {
	vfs.FS
	room atomic.Int64
}

func (s *scarceFS) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := s.FS.Create(path, c)
	return scarceFile{f, s}, err
}

func (s *scarceFS) Remove(path string) error {
	if info, err := s.Stat(path); err == nil {
		s.room.Add(info.Size())
	}
	return s.FS.Remove(path)
}

func (s *scarceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	room := uint64(max(s.room.Load(), 0))
	return vfs.DiskUsage{AvailBytes: room, UsedBytes: 1 << 30, TotalBytes: 1<<30 + room}, nil
}

type scarceFile struct {
	vfs.File
	on *scarceFS
}

func (f scarceFile) Write(p []byte) (int, error) {
	if f.on.room.Add(-int64(len(p))) < 0 {
		f.on.room.Add(int64(len(p)))
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}
