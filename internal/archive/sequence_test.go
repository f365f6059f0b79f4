package archive_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

func second(n uint64) time.Time { return time.Date(2027, 1, 1, 0, 0, int(n), 0, time.UTC) }

func nameOf(n uint64) string { return fmt.Sprintf("records/000000/%03d/%03d", n/1000, n%1000) }

// fill writes a record each second, with a new base every hundredth. Those before the fifth have no cut, nor
// do 500 to 599. The tenth is a seal.
func fill(t *testing.T, store objects.Store, records uint64) *archive.Archive {
	a, r := archive.In(store), archive.Record{Schedule: api.ArchiveSchedule{KeepMs: 60_000}, Began: second(1)}
	for n := uint64(1); n <= records; n++ {
		if r.Number = n; n >= 5 && n/100 != 5 {
			r.Cut = archive.Cut{Record: n, Epoch: n, From: second(n), Until: second(n)}
		}
		if n == 10 {
			r.Seals = []uint64{n}
		}
		based := max(n/100*100, 1)
		r.Generations = []archive.Generation{{Source: &archive.Source{Base: archive.Base{Record: based,
			Time: second(based)}}}}
		must.Do(t, a.Append(t.Context(), &r))
	}
	return a
}

func TestACutIsFoundByItsTime(t *testing.T) {
	var sound membucket.Bucket
	fill(t, &sound, 2100)
	for _, c := range []struct {
		missing, changed [2]uint64 // from, through
		at               time.Time
		want             string
	}{
		{at: archive.Latest, want: "cut 2100"},
		{at: second(1000), want: "cut 1000"},
		{at: second(1000).Add(-time.Millisecond), want: "cut 999"},
		{at: second(550), want: "cut 499"},
		{at: second(4), want: "its oldest is at 2027-01-01T00:00:05.000Z"},
		{missing: [2]uint64{1, 1900}, at: archive.Latest, want: "cut 2100"},
		{missing: [2]uint64{1, 1900}, at: second(1000), want: nameOf(1900) + " is missing"},
		{missing: [2]uint64{300, 2000}, at: second(200), want: "cut 200"},
		{missing: [2]uint64{300, 2000}, at: second(1000), want: "before that is at 2027-01-01T00:04:59.000Z"},
		{changed: [2]uint64{2099, 2100}, at: archive.Latest, want: "checksum; the last cut before that is at"},
		{changed: [2]uint64{2099, 2100}, at: second(2098), want: "cut 2098"},
	} {
		b := sound.Clone()
		for n := c.missing[0]; n <= c.missing[1]; n++ {
			must.Do(t, b.Delete(t.Context(), nameOf(n)))
		}
		for n := max(c.changed[0], 1); n <= c.changed[1]; n++ {
			must.Do(t, b.Put(t.Context(), nameOf(n), make([]byte, 100)))
		}
		r, err := archive.In(b).CutAt(t.Context(), c.at)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint("cut ", r.Number)
		}
		if !strings.Contains(got, c.want) || err == nil && got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

func TestAnArchiveWithoutACutSaysSo(t *testing.T) {
	_, err := fill(t, new(membucket.Bucket), 0).CutAt(t.Context(), archive.Latest)
	if !errors.Is(err, archive.ErrEmpty) {
		t.Errorf("an empty place gives %v", err)
	}
	a := fill(t, new(membucket.Bucket), 4)
	if _, err := a.CutAt(t.Context(), archive.Latest); !errors.Is(err, archive.ErrNoCut) {
		t.Errorf("a new archive gives %v", err)
	}
	if deleted, err := a.Prune(t.Context(), second(1e6)); deleted > 0 || err != nil {
		t.Errorf("pruning deleted %d: %v", deleted, err)
	}
}

func TestOneWriterWinsEachNumber(t *testing.T) {
	a := fill(t, objects.Folder(t.TempDir()), 3)
	seal := &archive.Record{Number: 3, Seal: &archive.Seal{Successor: 7}}
	if err := a.Append(t.Context(), seal); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the second ended with %v", err)
	}
}

// undeletable refuses some deletions.
type undeletable struct {
	objects.Store
	name string
}

func (u undeletable) Delete(ctx context.Context, name string) error {
	if name == u.name {
		return fs.ErrPermission
	}
	return u.Store.Delete(ctx, name)
}

func TestPruningLeavesTheOldestCutItsBaseAndEverySeal(t *testing.T) {
	b := new(membucket.Bucket)
	a := fill(t, b, 1300)
	_, err := archive.In(undeletable{b, nameOf(1050)}).Prune(t.Context(), second(1230))
	if !errors.Is(err, fs.ErrPermission) {
		t.Fatalf("it ended with %v", err)
	}
	status := must.Get(a.Status(t.Context()))
	if status.OldestCut.Record != 1170 || !status.OldestData.Equal(second(1)) {
		t.Errorf("after an interruption the status is %+v", status)
	}
	must.Get(a.Prune(t.Context(), second(1200))) // by a slower clock
	if status := must.Get(a.Status(t.Context())); status.OldestCut.Record != 1170 ||
		!status.OldestData.Equal(second(1100)) {
		t.Errorf("the status is %+v", status)
	}
	files := b.Files()
	for n := uint64(1); n <= 1300; n++ {
		if _, kept := files[nameOf(n)]; kept != (n >= 1100 || n == 10) {
			t.Errorf("record %d was kept: %v", n, kept)
		}
	}
	if notes := must.Get(b.List(t.Context(), "pruned/")); len(notes) != 1 {
		t.Fatalf("the notes are %v", notes)
	} else {
		must.Do(t, b.Put(t.Context(), "pruned/"+notes[0], []byte("damaged")))
	}
	must.Get(a.CutAt(t.Context(), second(1170)))
}
