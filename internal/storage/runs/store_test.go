package runs

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// fresh is rows of a kind with a fan of 4, under keys that fall evenly among all others.
func (d draws) fresh(n, size int) rows {
	r := rows{}
	for range n {
		r[fmt.Sprintf("b%016x", d.Uint64())] = d.noise(size)
	}
	return r
}

func newDraws() draws { return draws{Rand: rand.New(rand.NewPCG(1, 2))} }

func TestRowsAreRewrittenOnceForEachTier(t *testing.T) {
	r, d, deepest := newRig(t, 64<<10, rows{}), newDraws(), 0
	for range 256 {
		r.commit(Change{}, d.fresh(30+d.IntN(20), 80))
		for r.step(ample) {
		}
		deepest = max(deepest, r.current.Load().Depth())
	}
	added, rewritten := r.Written()
	if rewritten > 4*added || deepest > 3*4 || r.Debt() > 0 {
		t.Errorf("%d bytes were added and %d rewritten, with up to %d runs and a debt of %d", added, rewritten, deepest, r.Debt())
	}
	r.now().checkAndRelease(t)
}

func TestRunsThatWaitForAMergeAreADebt(t *testing.T) {
	r, d := newRig(t, 64<<10, rows{}), newDraws()
	for range 20 {
		r.commit(Change{}, d.fresh(50, 80))
	}
	if r.step(Room{Bytes: 1 << 10}) || r.Debt() != 2 {
		t.Errorf("with no room for a merge, the debt is %d", r.Debt())
	}
	if r.settle(ample); r.Debt() != 0 {
		t.Errorf("a debt of %d is left", r.Debt())
	}
}

func TestALargeMergeNeedsLittleRoomAndLetsSmallOnesPass(t *testing.T) {
	const fileBytes = 16 << 10
	r, d := newRig(t, fileBytes, rows{}), newDraws()
	for range 4 {
		r.commit(Change{}, d.fresh(3000, 80))
	}
	for steps := 0; r.step(ample); steps++ {
		if r.commit(Change{}, nil); steps < 40 {
			r.commit(Change{}, d.fresh(2, 80))
		}
		if added, _ := r.Written(); r.size() > added+5*fileBytes || r.current.Load().Depth() > 4+9 {
			t.Fatalf("after %d steps, %d bytes take %d in %d runs", steps, added, r.size(), r.current.Load().Depth())
		}
	}
}

func TestMergesKeepPaceWithTheWrites(t *testing.T) {
	for _, c := range []struct {
		appliedPerWrite int64
		least, most     time.Duration
	}{{0, 300 * time.Millisecond, 500 * time.Millisecond}, {5 * writeSize, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			r, d := newRig(t, 1<<20, rows{}), newDraws()
			for range 4 {
				r.commit(Change{}, d.fresh(1000, 2000))
			}
			r.beforeWrite = func() { r.applied.Add(c.appliedPerWrite) }
			began := time.Now()
			if r.settle(ample); time.Since(began) < c.least || time.Since(began) > c.most {
				t.Errorf("with %d bytes applied for each write, 8 MB are merged in %v", c.appliedPerWrite, time.Since(began))
			}
		})
	}
}

func TestMergesShareTheWorkOnlyWhenOneAtATimeIsTooSlow(t *testing.T) {
	const fileBytes = 256 << 10
	for name, c := range map[string]struct {
		write  time.Duration
		room   int64
		atOnce int32
	}{
		"one keeps the pace":        {time.Millisecond, ample.Bytes, 1},
		"it is too slow":            {20 * time.Millisecond, ample.Bytes, 3},
		"the disk has room for two": {20 * time.Millisecond, 2 * fileBytes, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, d := newRig(t, fileBytes, rows{}), newDraws()
			d.keys, r.cfg.Mergers = 20_000, 3
			for range 6 {
				r.commit(Change{}, d.rows(10_000, true))
			}
			var writing, most atomic.Int32
			r.beforeWrite = func() {
				if now := writing.Add(1); now > most.Load() {
					most.Store(now)
				}
				time.Sleep(c.write)
				writing.Add(-1)
			}
			if r.settle(Room{Bytes: c.room}); most.Load() != c.atOnce || r.Late() {
				t.Errorf("if %s, %d merges write at once; late at the end: %v", name, most.Load(), r.Late())
			}
			r.now().checkAndRelease(t)
		})
	}
}

func TestDeletedSpansGiveTheirRoomBack(t *testing.T) {
	r := newRig(t, 1<<20, rows{})
	r.commit(Change{}, newDraws().fresh(4000, 80))
	whole := r.size()
	for _, c := range []struct {
		start, end string
		short      bool
		sixteenths int64
	}{{"b4", "b8", false, 16}, {"b4", "b8", true, 12}, {"b0", "bc", false, 4}, {"bc", "be", false, -1}, {"be", "bg", false, 0}} {
		r.commit(Change{Deleted: []Span{{[]byte(c.start), []byte(c.end)}}}, nil)
		if c.sixteenths > 0 {
			r.settle(Room{Bytes: ample.Bytes, Short: c.short})
		}
		if got := (16*r.size() + whole/2) / whole; c.sixteenths >= 0 && got != c.sixteenths {
			t.Errorf("after %+v, %d sixteenths are left", c, got)
		}
	}
}

func TestAPurgeTakesReplacedValuesOutOfTheFiles(t *testing.T) {
	r, d := newRig(t, 64<<10, rows{}), newDraws()
	secrets := rows{"b5/small": d.noise(32), "b5/large": d.noise(2 * largeValue), "b5/deleted": d.noise(32), "b5/cut": d.noise(32)}
	first := d.fresh(4000, 80)
	for key, value := range secrets {
		first[key] = value
	}
	r.commit(Change{}, first)
	r.commit(Change{Deleted: []Span{{[]byte("b5/cut"), []byte("b5/cuu")}}}, rows{"b5/small": "", "b5/large": "", "b5/deleted": deletion})
	must(t, r.Purge(t.Context(), []Span{{[]byte("b5/"), []byte("b50")}}, hasRoom))
	r.commit(Change{}, nil)
	for name, data := range r.contents() {
		for key, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s still has the value of %s", name, key)
			}
		}
	}
	if _, rewritten := r.Written(); rewritten > 80<<10 {
		t.Errorf("it rewrote %d bytes for rows that lay in one file", rewritten)
	}
	r.now().checkAndRelease(t)
}

// An id that is taken for new would be charged twice.
func TestDamageFailsAReadAndNeverHidesARow(t *testing.T) {
	r, d := newRig(t, 1<<20, rows{}), newDraws()
	older := d.fresh(sectionRows*3/2, 4)
	r.commit(Change{}, older)
	newer := rows{"b8": d.noise(largeValue + 1)}
	for key := range older {
		newer[key] = "new"
	}
	r.commit(Change{}, newer)
	const name = "000002" + Suffix
	sound, other := r.contents()[name], r.contents()["000001"+Suffix]

	try := func(what string, data []byte) {
		f, err := r.files.Create(name, "")
		must(t, err)
		_, err = f.Write(data)
		must(t, errors.Join(err, f.Close()))
		r.ShrinkCache(0)()
		r.Close()
		m := r.now()
		defer m.Release()
		wrong, _ := m.checkScan()
		for i, key := range newer.iter(Span{}).keys {
			if i%50 == 0 && wrong == nil {
				wrong, _ = m.checkGet(key)
			}
		}
		if err := r.Verify(t.Context()); wrong != nil || !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: %v; its check says %v", what, wrong, err)
		}
	}
	for at := len(sound) - 1; at >= 0; at -= 1 + min((len(sound)-at)/8, 500) {
		flipped, zeroed := bytes.Clone(sound), bytes.Clone(sound)
		flipped[at] ^= 0x10
		clear(zeroed[at/512*512 : min(at/512*512+512, len(sound))])
		try(fmt.Sprint("a bit of byte ", at), flipped)
		try(fmt.Sprint("zeros around byte ", at), zeroed)
	}
	try("half of the file", bytes.Clone(sound[:len(sound)/2]))
	try("another file", other)
}

func TestAPageIsSoundOnlyInItsOwnPlace(t *testing.T) {
	sums := map[uint32]bool{}
	for _, f := range []*file{{number: 1}, {number: 2}, {number: 1, seed: 99}} {
		for _, offset := range []int64{0, 1, 1 << 32} {
			sums[f.checksum(offset, []byte("a filter"))] = true
		}
	}
	if len(sums) != 9 {
		t.Errorf("nine places have %d checksums", len(sums))
	}
}

func TestAnAbsentKeySeldomCostsARead(t *testing.T) {
	d := newDraws()
	var hashes []uint64
	for i := range sectionRows {
		hashes = append(hashes, hashOf(fmt.Append(nil, "shipment/1 event-", i), 7))
	}
	filter, passed := appendFilter(nil, hashes), 0
	for range 100_000 {
		if mayHave(filter, hashOf(fmt.Append(nil, "shipment/1 event-", d.Uint64()), 7)) {
			passed++
		}
	}
	if t.Log(passed); passed > 250 {
		t.Errorf("%d of 100,000 pass the filter", passed)
	}
}

func TestNewKeysCostOnlyTheFiltersWhereTheyFall(t *testing.T) {
	const old, further = 20_000, 5000
	d := newDraws()
	for order, c := range map[string]struct {
		key   func(n int) string
		reads int64
	}{
		"rising": {func(n int) string { return fmt.Sprintf("b%d-%08d", n%3, n) }, further / 50},
		"random": {func(int) string { return fmt.Sprintf("b%016x", d.Uint64()) }, further / 25},
	} {
		r := newRig(t, 1<<20, rows{})
		for batch := range 15 {
			written := rows{}
			for n := range old / 15 {
				written[c.key(batch*old/15+n)] = ""
			}
			r.commit(Change{}, written)
			r.settle(ample)
		}
		r = r.restarted(r.files)
		m := r.now()
		for n := range further {
			if wrong, err := m.checkGet(c.key(old + n)); wrong != nil || err != nil {
				t.Fatal(wrong, err)
			}
		}
		if t.Log(order, r.reads.Load()); r.reads.Load() > c.reads {
			t.Errorf("%d %s keys took %d reads in %d runs", further, order, r.reads.Load(), m.Depth())
		}
	}
}

func TestReadersKeepTheirRowsWhileRunsAreMerged(t *testing.T) {
	r, d := newRig(t, 8<<10, rows{}), newDraws()
	var readers sync.WaitGroup
	for range 40 {
		r.commit(Change{}, d.fresh(100, 80))
		m := r.now()
		readers.Go(func() {
			defer m.Release()
			if wrong, err := m.checkScan(); wrong != nil || err != nil {
				t.Error(wrong, err)
			}
		})
		r.settle(ample)
	}
	if readers.Wait(); r.cache.bytes > r.cfg.CacheBytes || r.descriptors.open.Len() > r.cfg.OpenFiles {
		t.Errorf("it holds %d bytes and %d descriptors", r.cache.bytes, r.descriptors.open.Len())
	}
}

func TestAnAdoptionBringsBackNoDeletedSpan(t *testing.T) {
	r := newRig(t, 1<<20, newDraws().fresh(100, 80))
	r.beforeWrite = func() {
		r.beforeWrite = nil
		r.commit(Change{Deleted: []Span{{[]byte("b4"), []byte("b8")}}}, nil)
	}
	for r.adopt() {
	}
	r.now().checkAndRelease(t)
}

func TestReplacedRowsGiveTheirRoomBack(t *testing.T) {
	const actors, size = 4000, 200
	r, d := newRig(t, 32<<10, rows{}), newDraws()
	replace := func(count, size int, room Room) (kept int64) {
		some := rows{}
		for _, actor := range d.Perm(actors)[:count] {
			some[fmt.Sprintf("e%04d", actor)] = d.noise(size)
		}
		r.commit(Change{}, some)
		r.settle(room)
		return r.current.Load().Size()
	}
	whole := replace(actors, size, ample)
	for range 60 {
		if kept := replace(actors/10, size, ample); kept > 2*whole+whole/10 {
			t.Fatalf("rows of %d bytes take %d", whole, kept)
		}
	}
	clear(r.fullMerges[:]) // as if the last was long ago
	if kept := replace(actors, 1, Room{Bytes: whole, Short: true}); kept > whole/10 {
		t.Errorf("on a short disk, rows that have shrunk to next to nothing still take %d bytes", kept)
	}
	r.now().checkAndRelease(t)
}
