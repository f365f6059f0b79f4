package replication

import (
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func TestLogIsKeptWhileItIsCheaperThanACopy(t *testing.T) {
	const cheap = 1000
	for name, c := range map[string]struct{ shard, dropsFrom int }{
		"small shard": {10, cheap},
		"large shard": {1 << 40, 1 << 40},
	} {
		var k logKeeper
		bytes, weighings := 100, 0
		for ; !k.outlived(logFacts{bytes: bytes}, cheap, 0); bytes += bytes / 50 {
			if k.wantsWeight(bytes, cheap/2) {
				k.weighed(c.shard, bytes)
				weighings++
			}
		}
		if bytes <= c.dropsFrom || bytes > c.dropsFrom/4*5 || weighings > 200 {
			t.Errorf("%s: the log was dropped at %d bytes, after %d weighings", name, bytes, weighings)
		}
	}
}

func TestLogThatWasDroppedStaysShortUntilItsReplicaIsBack(t *testing.T) {
	var k logKeeper
	k.weighed(1<<30, 2000)
	k.truncated(50, 10)
	if !k.outlived(logFacts{bytes: 2000, truncated: 50, floor: 10}, 1000, 0) || k.worth() != 0 {
		t.Error("it is kept for a replica that cannot use it")
	}
	// A new leader knows of no replica's progress at first, which must not look the same.
	for _, floor := range []uint64{50, 0} {
		if k.outlived(logFacts{bytes: 2000, truncated: 50, floor: floor}, 1000, 0) {
			t.Errorf("it is dropped again at floor %d", floor)
		}
	}
}

func TestLogYieldsToItsEarliestErasure(t *testing.T) {
	var k logKeeper
	for now := tick(0); now <= 3*erasureWait; now += erasureWait / 4 {
		// Each is later than the one before, from the fourth round on.
		l := logFacts{bytes: 1, truncated: 5, floor: 5}
		if now >= erasureWait {
			l.erasure = uint64(now)
		}
		if got, want := k.outlived(l, 1000, now), now >= 2*erasureWait; got != want {
			t.Errorf("at tick %d: dropped: %v", now, got)
		}
	}
}

func TestOnlyAsManyLogsAreDroppedAsItTakes(t *testing.T) {
	log := func(shard ident.Shard, bytes, entries, worth int) keptLog {
		return keptLog{shard, logSize{bytes, entries}, logSize{bytes, entries}, worth}
	}
	copying := log(1, 400, 1, 10)
	copying.spare = logSize{}
	for name, c := range map[string]struct {
		logs []keptLog
		want []ident.Shard
	}{
		"all fit":             {[]keptLog{log(1, 900, 1, 0), log(2, 100, 1, 0)}, nil},
		"equal shards":        {[]keptLog{log(1, 340, 1, 50), log(2, 340, 1, 50), log(3, 340, 1, 50)}, []ident.Shard{1}},
		"the cheapest copy":   {[]keptLog{log(1, 400, 1, 900), log(2, 350, 1, 10), log(3, 340, 1, 50)}, []ident.Shard{2}},
		"a short one is safe": {[]keptLog{log(1, 10, 1, 0), log(2, 1000, 1, 9000)}, []ident.Shard{2}},
		"a copy needs one":    {[]keptLog{copying, log(2, 400, 1, 20), log(3, 400, 1, 30)}, []ident.Shard{1, 2}},
		"memory":              {[]keptLog{log(1, 9, 20, 0), log(2, 9, 90, 50)}, []ident.Shard{2}},
	} {
		var b logBudget
		b.review(c.logs, logSize{bytes: 1000, entries: 100})
		if !slices.Equal(b.dropping, c.want) {
			t.Errorf("%s: it drops %v, want %v", name, b.dropping, c.want)
		}
	}
}
