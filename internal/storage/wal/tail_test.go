package wal

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// threeFrames returns a log's files as a power cut and as a close leave them, and where each frame ends.
func threeFrames(t *testing.T) (crashed, closed *vfs.MemFS, ends []int64) {
	closed = vfs.NewCrashableMem()
	l, err := Open(folder(closed), Options{SegmentBytes: 64 << 10}, 0)
	must(t, err)
	for n := range 3 {
		must(t, l.Sync(add(l, nth(n))))
		ends = append(ends, l.Durable().Offset)
	}
	crashed = closed.CrashClone(vfs.CrashCloneCfg{})
	must(t, l.Close())
	return crashed, closed, ends
}

func TestNoWriteTouchesASectorThatWasSynced(t *testing.T) {
	files, _, ends := threeFrames(t)
	rewrite(t, files, folder(files).path(1), func(b []byte) []byte { clear(b[ends[2]/4096*4096:]); return b })
	if n, err := replayed(t, files, Position{Segment: 1}, 0); n != 3 || err != nil {
		t.Errorf("with the next write's sectors spoiled, it reads %d records and says %v", n, err)
	}
}

func TestSegmentThatIsCutShortIsDamaged(t *testing.T) {
	crashed, _, ends := threeFrames(t)
	for _, size := range []int64{0, 10, ends[0] - 1, ends[0], ends[0] + 40, ends[1], ends[2] - 1} {
		for _, from := range []int64{0, ends[0]} {
			files := crashed.CrashClone(vfs.CrashCloneCfg{})
			rewrite(t, files, folder(files).path(1), func(b []byte) []byte { return b[:size] })
			if err := Replay(folder(files), Position{1, from}, func(Record) bool { return true }); !errors.Is(err, ErrDamaged) {
				t.Errorf("cut to %d bytes and read from %d, it says %v", size, from, err)
			}
		}
	}
}

func TestClosedLogLosesNothingInSilence(t *testing.T) {
	_, closed, ends := threeFrames(t)
	for _, from := range []int64{0, ends[0], ends[1]} {
		files := closed.CrashClone(vfs.CrashCloneCfg{})
		rewrite(t, files, folder(files).path(1), func(b []byte) []byte { clear(b[from:]); return b })
		if n, err := replayed(t, files, Position{Segment: 1}, 0); !errors.Is(err, ErrDamaged) {
			t.Errorf("blank from byte %d, it reads %d records and says %v", from, n, err)
		}
	}
}
