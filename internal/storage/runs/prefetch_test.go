package runs

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Filters and indexes are all that a prefetch reads itself. It leaves a Get one read, of the block that it has asked for.
func TestPrefetchLeavesAGetOnlyItsBlock(t *testing.T) {
	r, d := newRig(t, 1<<20, rows{}), newDraws()
	for range 3 {
		r.commit(Change{}, d.fresh(1000, 80))
	}
	for _, key := range slices.Sorted(maps.Keys(r.want))[1000:1020] {
		r = r.restarted(r.files)
		m := r.now()
		m.Prefetch([]byte(key), false)
		m.Prefetch([]byte(key), true)
		before := r.reads.Load()
		if wrong, err := m.checkGet(key); wrong != nil || err != nil {
			t.Fatal(wrong, err)
		}
		if reads := r.reads.Load() - before; reads != 1 {
			t.Errorf("%q took %d reads after its prefetch", key, reads)
		}
		m.Release()
	}
}

// device is a file system whose reads take a while, unless they were asked for that long ago.
type device struct {
	vfs.FS
	latency time.Duration
	hints   *int
}

type deviceFile struct {
	vfs.File
	device
	asked map[int64]time.Time
}

func (d device) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	return deviceFile{f, d, map[int64]time.Time{}}, err
}

func (f deviceFile) Stat() (vfs.FileInfo, error) { return f.File.Stat() }

func (f deviceFile) Prefetch(offset, _ int64) error {
	*f.hints++
	f.asked[offset] = time.Now()
	return nil
}

func (f deviceFile) ReadAt(b []byte, offset int64) (int, error) {
	if at, asked := f.asked[offset]; asked {
		time.Sleep(f.latency - time.Since(at))
	} else {
		time.Sleep(f.latency)
	}
	return f.File.ReadAt(b, offset)
}

func TestAbsentKeyWaitsTwiceForTheDeviceHoweverManyRunsThereAre(t *testing.T) {
	const runs = 8
	for latency, wantHints := range map[time.Duration]int{time.Millisecond: runs - 1, deviceRead / 8: 0} {
		synctest.Test(t, func(t *testing.T) {
			hints := 0
			s, err := Open(Config{
				FS: device{vfs.NewMem(), latency, &hints}, FileBytes: 1 << 20, CacheBytes: 1 << 20, OpenFiles: runs,
				Fan: func(byte) int { return 4 }, Seed: func() uint64 { return 7 },
			}, nil, false)
			must(t, err)
			defer s.Close()
			for range runs {
				w := s.NewWriter("")
				must(t, errors.Join(w.Add([]byte("a1"), nil, false), w.Add([]byte("a3"), nil, false), w.Finish()))
				must(t, s.Commit(Change{Added: []*Writer{w}}, func([]Listing) error { return nil }))
			}
			v := s.View()
			defer v.Release()
			for p := range v.pieces() {
				_, err := p.file.root()
				must(t, err)
			}
			began := time.Now()
			if _, is, err := v.Get([]byte("a2")); is != Absent || err != nil {
				t.Fatal(is, err)
			}
			if took := time.Since(began); hints != wantHints || hints > 0 && took != 2*latency {
				t.Errorf("with reads of %v it took %v, and gave %d hints", latency, took, hints)
			}
		})
	}
}
