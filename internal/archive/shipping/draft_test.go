package shipping

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

const half = ident.Slices / 2

// at is a position in the one true log.
func at(index uint64) replication.Position {
	return replication.Position{Index: index, Sum: 100 + index}
}

func stands(shard ident.Shard, start, end ident.Slice, from, applied replication.Position) standing {
	return standing{Shard: shard, Range: ident.Range{Start: start, End: end}, Start: from, Applied: applied,
		Hosted: true}
}

func whole(applied uint64) []standing {
	return []standing{stands(1, 0, ident.Slices, at(1), at(applied))}
}

// halves are shard 1, and shard 2 that has split from it after an entry.
func halves(applied, splitAfter uint64) []standing {
	return []standing{stands(1, 0, half, at(1), at(applied)),
		stands(2, half, ident.Slices, at(splitAfter).Born(), at(3))}
}

func shipped(shard ident.Shard, index uint64, forksAfter ...uint64) result {
	r := result{Shard: shard, Shipped: at(index)}
	for _, after := range forksAfter {
		r.Forks = append(r.Forks, replication.Fork{After: at(after), Right: 2, At: half})
	}
	return r
}

func based(r result, index, epoch uint64) result {
	r.Base = &archive.Base{Object: archive.Object{Name: fmt.Sprint("base@", index)}, At: at(index), Epoch: epoch}
	return r
}

// round is what the recorder is told in one, and what it must make of that. Its epoch is ten times its number.
type round struct {
	standings []standing
	results   []result
	want      string
}

func TestDrafts(t *testing.T) {
	founding := []round{
		{whole(5), []result{shipped(1, 5)}, "1 5-5 +base: 1 of 1 shards have yet to upload a base"},
		{whole(8), []result{based(shipped(1, 8), 6, 10)}, "1 5-8 +base: cut from base@6"},
	}
	recovered := halves(12, 10)
	recovered[1].Recoveries = 1
	for name, rounds := range map[string][]round{
		"a backlog makes no cut": {
			{whole(20), []result{shipped(1, 12)}, "1 8-20: the logs of 1 of 1 shards are behind"},
			{whole(22), nil, "1 12-22: the logs of 1 of 1 shards are behind"},
			{whole(24), []result{shipped(1, 24)}, "1 12-24: cut from base@6"},
		},
		"a base waits until it is in the archived log, and before the epoch": {
			{whole(10), []result{based(shipped(1, 10), 11, 20)}, "1 8-10: cut from base@6"},
			{whole(12), []result{based(shipped(1, 12), 12, 40)}, "1 10-12: cut from base@6"},
			{whole(14), []result{based(shipped(1, 14), 12, 40)}, "1 12-14: cut from base@12"},
		},
		"a broken log needs a new base": {
			{whole(20), []result{{Shard: 1, Shipped: at(8), Broken: true}},
				"1 8-20: the logs of 1 of 1 shards are behind"},
			{whole(22), []result{shipped(1, 22)}, "1 22-22 +base: 1 of 1 shards have yet to upload a base"},
		},
		"a new shard waits for its parent's log, and goes on from the split that took effect": {
			{halves(20, 15), []result{shipped(1, 12, 10)}, "1 8-20: the logs of 2 of 2 shards are behind"},
			{halves(20, 15), []result{shipped(1, 20, 15, 17)}, "1 12-20: the logs of 1 of 2 shards are behind"},
			{halves(22, 15), []result{shipped(1, 22), shipped(2, 3)},
				"1 20-22, 2 1-3: cut from base@6, base@6 until 15"},
		},
		"a new shard whose parent's log is broken needs a base": {
			{halves(20, 15), []result{{Shard: 1, Broken: true}}, "1 8-20: the logs of 2 of 2 shards are behind"},
			{halves(20, 15), []result{shipped(1, 20), shipped(2, 3)},
				"1 20-20 +base, 2 3-3 +base: 2 of 2 shards have yet to upload a base"},
		},
		"and so does one that has been recovered": {
			{halves(12, 10), []result{shipped(1, 12, 10)}, "1 8-12: the logs of 1 of 2 shards are behind"},
			{recovered, []result{shipped(1, 12), shipped(2, 3)},
				"1 12-12, 2 3-3 +base: 1 of 2 shards have yet to upload a base"},
		},
	} {
		last, ids := new(archive.Record), uint64(0)
		for i, r := range append(founding[:2:2], rounds...) {
			d := newDraft(last, r.standings, uint64(i+1)*10, func() uint64 { ids++; return ids })
			d.Schedule = api.ArchiveSchedule{BaseEveryMs: 1000}
			orders := d.plan(time.Time{})[0]
			d.absorb(answer{Results: r.results})
			d.finish(time.Time{}, time.Time{})
			if got := describe(orders, d); got != r.want {
				t.Errorf("%s, round %d:\n got %s\nwant %s", name, i+1, got, r.want)
			}
			last = &d.Record
		}
	}
}

func describe(orders []order, d *draft) string {
	var asked, sources []string
	for _, o := range orders {
		text := fmt.Sprintf("%d %d-%d", o.Shard, o.After.Index, o.Through.Index)
		if o.WantsBase {
			text += " +base"
		}
		asked = append(asked, text)
	}
	if !d.MadeCut() {
		return strings.Join(asked, ", ") + ": " + d.Trouble
	}
	for _, g := range d.Generations {
		text := g.Source.Base.Name
		for _, p := range g.Source.Parents {
			text += fmt.Sprint(" until ", p.Until.Index)
		}
		sources = append(sources, text)
	}
	return strings.Join(asked, ", ") + ": cut from " + strings.Join(sources, ", ")
}

func TestOnlyAWholeHostedClusterIsReady(t *testing.T) {
	unhosted := halves(9, 5)
	unhosted[1].Hosted = false
	for _, c := range []struct {
		standings []standing
		want      string
	}{
		{halves(9, 5), ""},
		{append(halves(9, 5), whole(4)...), ""}, // from a leader before the split
		{nil, "no leader has answered for the shard of slice 0"},
		{halves(9, 5)[:1], "no leader has answered for the shard of slice 8192"},
		{append(whole(4), halves(9, 5)[1]), "no leader has answered for the shard of slice 8192"},
		{unhosted, "shard 2 has no host, or is still scanning its mail after a recovery"},
	} {
		if got := unready(latest(c.standings)); got != c.want {
			t.Errorf("%+v: got %q, want %q", c.standings, got, c.want)
		}
	}
}
