package sim

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/replication"
	store "github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memdisk"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

var (
	standbySeeds = flag.Uint64("standbys", 4, "how many seeds TestStandbysUnderFaults plays")
	standbyFirst = flag.Uint64("first-standby", 1, "the first of them")
)

// A scenario of the simulator is played on an archived cluster, which a standby of another shape follows, under faults
// of its own and of its bucket. Now and then the standby is shown no more records. Every replica of it must then
// come to have the rows of the newest cut, as a restore rebuilds them. At last it is promoted under a fault.
func TestStandbysUnderFaults(t *testing.T) {
	for seed := *standbyFirst; seed < *standbyFirst+*standbySeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playFollowed(t, Draw(seed), false) })
	}
}

// The primary grows from one node and two shards, and the standby has too few nodes to split by itself.
func TestAStandbyFollowsSplits(t *testing.T) {
	scenario := Scenario{Seed: 4, Nodes: 5, Founders: 1, Replicas: 3, Shards: 2, Rate: 40, Network: memnet.LAN}
	scenario.Idle = 15 * time.Second
	scenario.Rounds = []Round{{Faults: []Fault{{Kind: kindNamed("kill"), Victims: []int{0}, At: 4 * time.Second,
		For: 10 * time.Second}}}}
	f := playFollowed(t, scenario, true)
	last := must.Get(archive.In(&f.primary.bucket).CutAt(t.Context(), archive.Latest))
	rebased := 0 // as is a new shard that moves before it is in a record
	for _, g := range last.Generations {
		if g.Source.Base.Time.Sub(last.Began) > 5*time.Second {
			rebased++
		}
	}
	if f.firstShards != 2 || f.lastShards != 16 || f.reloads > rebased || rebased > 12 {
		t.Errorf("the standby went from %d shards to %d, and loaded %d more bases, of which the primary made %d",
			f.firstShards, f.lastShards, f.reloads, rebased)
	}
}

// One link of the primary is slow, so some shards enter each epoch by an entry that has turns.
func TestAStandbyStopsAtCutsThatMailMakes(t *testing.T) {
	if f := playFollowed(t, lateTicks(), true); f.compared < 10 {
		t.Errorf("only %d cuts were compared", f.compared)
	}
}

// followed is a standby, and the cluster that it follows.
type followed struct {
	*simulation
	primary *archived
	rand    *rand.Rand

	compared, reloads, firstShards, lastShards int
}

// playFollowed may be calm: the primary then has one base and a sound bucket, and the standby no fault until the end.
func playFollowed(t *testing.T, scenario Scenario, calm bool) *followed {
	return playFollowedTo(t, scenario, calm, func(f *followed) error {
		f.killPrimary()
		return inTurn(f.compare, f.promoteUnderAFault)
	})
}

func (f *followed) killPrimary() {
	for _, m := range f.primary.machines {
		m.kill()
	}
}

// playFollowedTo has its own end, which begins while the primary runs.
func playFollowedTo(t *testing.T, scenario Scenario, calm bool, end func(*followed) error) (f *followed) {
	cryptotest.SetGlobalRandom(t, scenario.Seed)
	synctest.Test(t, func(t *testing.T) {
		seedRuntime(scenario.Seed)
		var trace, ofStandby bytes.Buffer
		primary := &archived{simulation: newSimulation(scenario, &trace), rand: env.Seeded(scenario.Seed, 71)}
		primary.calm, primary.baseEvery = calm, 15*time.Second
		if calm {
			primary.baseEvery = time.Hour
		}
		f = newFollowed(primary, &ofStandby)
		stopPayments := primary.servePayments()

		beside, stop := context.WithCancel(t.Context())
		var following sync.WaitGroup
		following.Go(func() { f.fail(f.follow(beside)) })
		primary.fail(primary.play(t.Context()))
		stop()
		following.Wait()
		if len(f.failures) == 0 {
			f.fail(end(f))
		}
		f.killPrimary()
		stopPayments()
		f.shutDown()
		primary.shutDown()
		if err := errors.Join(slices.Concat(primary.failures, f.failures)...); err != nil {
			t.Errorf("%s\nTHE STANDBY\n%s\n%v\n%v", &trace, &ofStandby, scenario, err)
		}
		f.reloads = bytes.Count(ofStandby.Bytes(), []byte("gives up its rows"))
		t.Logf("compared %d cuts on %d nodes, which loaded %d later bases", f.compared, f.Nodes, f.reloads)
	})
	return f
}

func newFollowed(primary *archived, trace io.Writer) *followed {
	r := env.Seeded(primary.Seed, 73)
	own := primary.Scenario // for the same program
	own.Seed, own.Rounds, own.Lasting = r.Uint64(), nil, nil
	own.Nodes, own.Replicas = []int{3, 1, 3, 5}[primary.Seed%4], 3
	own.Founders, own.NoLease, own.Lies = own.Nodes, false, false
	f := &followed{simulation: newSimulation(own, trace), primary: primary, rand: r}
	f.upgrading.Store(primary.UpgradeIn > 0) // a standby is upgraded first
	f.bucket.Show(&primary.bucket)
	return f
}

// foundStandby waits for the archive to have a cut.
func (s *simulation) foundStandby(ctx context.Context, of *membucket.Bucket) (shards int, _ error) {
	s.bucket.Show(of)
	for _, m := range s.machines {
		m.start()
	}
	for wake.After(ctx, time.Second) {
		request, err := backup.StandbyInit(ctx, archive.In(of), "/archive", 0, api.Init{Nodes: s.Nodes})
		if err == nil {
			s.standbyOf = request.Restore.Standby.Primary
			return len(request.Restore.Standby.Edges),
				s.request(http.MethodPost, s.machines[0].url()+"/v1/cluster/init", wholeWithin, request, nil)
		}
	}
	return 0, errors.New("the archive never had a cut")
}

func (f *followed) follow(ctx context.Context) (err error) {
	if f.firstShards, err = f.foundStandby(ctx, &f.primary.bucket); err != nil {
		return err
	}
	for err == nil && ctx.Err() == nil {
		if f.primary.calm {
			err = f.compare()
			continue
		}
		f.bucket.Set(pick(f.rand, membucket.Weather{Rand: f.rand, Delay: 20 * time.Millisecond},
			membucket.Weather{Rand: f.rand, Delay: 200 * time.Millisecond}, membucket.Weather{Rand: f.rand, Fails: 0.1}))
		f.inflict(f.drawFault(), true)
		f.bucket.Set(membucket.Weather{})
		if err = f.awaitReplicas(); err == nil && f.rand.IntN(2) == 0 {
			err = f.compare()
		}
	}
	return err
}

func (f *followed) drawFault() Fault {
	fault := Fault{At: between(f.rand, 0, 2*time.Second), For: between(f.rand, 0, 4*time.Second), Seed: f.rand.Uint64()}
	kinds := []string{"kill", "kill all", "graceful stop", "resets"}
	if f.Nodes >= 3 {
		kinds = append(kinds, "power loss", "pause", "empty disk", "cut", "flapping")
	}
	fault.Kind, fault.Victims = kindNamed(pick(f.rand, kinds...)), f.rand.Perm(f.Nodes)
	if fault.Kind.name != "kill all" {
		fault.Victims = fault.Victims[:1]
	}
	return fault
}

// eventually repeats a check until it passes.
func eventually(check func() error) error {
	for giveUp := time.Now().Add(wholeWithin); ; time.Sleep(250 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(giveUp) {
			return err
		}
	}
}

// awaitReplicas is [simulation.awaitWhole] for nodes that are never ready.
func (f *followed) awaitReplicas() error {
	return eventually(func() error {
		for _, m := range f.machines {
			var view api.Cluster
			if err := f.request(http.MethodGet, m.url()+"/v1/cluster", time.Second, nil, &view); err != nil {
				return err
			}
			ailing := slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.State != api.NodeAlive })
			lacking := view.Shards.Unavailable > 0 || f.Nodes > 1 && view.Shards.UnderReplicated > 0
			if !view.InMajority || view.StandbyOf == "" || ailing || lacking {
				return fmt.Errorf("the standby is not whole: %s sees %+v", m.name, view)
			}
		}
		return nil
	})
}

func (s *simulation) standbyStatus() (status api.StandbyStatus, err error) {
	err = s.request(http.MethodGet, s.machines[0].url()+"/v1/standby", 5*time.Second, nil, &status)
	return status, err
}

// compare shows the standby the archive as it is now, until all its replicas have the newest cut's rows.
func (f *followed) compare() error {
	frozen := f.primary.bucket.Clone()
	return f.compareWith(frozen, frozen)
}

// compareWith takes the cut from one bucket, and shows the standby another.
func (f *followed) compareWith(frozen, shown *membucket.Bucket) error {
	f.bucket.Show(shown)
	defer f.bucket.Show(&f.primary.bucket)
	cut, err := archive.In(frozen).CutAt(context.Background(), archive.Latest)
	if err != nil {
		return err
	}
	if err := eventually(func() error {
		status, err := f.standbyStatus()
		if f.lastShards = status.Shards; err == nil && status.AppliedMs != cut.Cut.From.UnixMilli() {
			err = fmt.Errorf("the standby does not reach the cut %+v: %+v", cut.Cut, status)
		}
		return err
	}); err != nil {
		return err
	}
	scratch := openCopy(vfs.NewMem(), "scratch")
	defer scratch.Close()
	silently := replay.Options{Parallel: 1, Begin: func(string, int, string) func(int, int) { return func(int, int) {} }}
	if _, err := replay.Cut(context.Background(), archive.In(frozen), cut, scratch, silently); err != nil {
		return err
	}
	f.compared++
	// Followers apply a moment later, and a replica that is on the move may not have its rows yet.
	time.Sleep(time.Second)
	if f.sameRows(scratch) == nil {
		return nil
	}
	time.Sleep(10 * time.Second)
	return f.sameRows(scratch)
}

func (f *followed) sameRows(want *store.Disk) error {
	// Applied rows reach a node's files with its next sync, and each syncs a change of the table.
	for _, never := range []bool{true, false} {
		setting := map[string]bool{"disks_never_restored": never}
		url := f.machines[0].url() + "/v1/cluster/settings"
		if err := f.request(http.MethodPost, url, 5*time.Second, setting, nil); err != nil {
			return err
		}
	}
	for _, m := range f.machines {
		var files vfs.FS
		m.disk.edit(func() {
			files = memdisk.CrashClone(m.disk.files, vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.rand})
		})
		d := openCopy(files, m.name)
		defer d.Close()
		var routes api.Routes
		if err := f.request(http.MethodGet, m.url()+"/v1/cluster/routes", time.Second, nil, &routes); err != nil {
			return err
		} else if len(routes.Shards) == 0 {
			return errors.New("the standby has no shards")
		}
		for _, route := range routes.Shards {
			r := ident.Range{Start: route.Start, End: route.End}
			if !slices.Contains(route.Replicas, m.name) {
				continue
			} else if err := rowsOf(d, r).Equal(rowsOf(want, r)); err != nil {
				return fmt.Errorf("shard %d on %s: %w", route.Shard, m.name, err)
			}
		}
	}
	return nil
}

func openCopy(files vfs.FS, name string) *store.Disk {
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Map = files, nil
	return must.Get(store.Open(e, dataFolder, name, store.WithMemory(32<<20)))
}

// rowsOf leaves out the feed, whose numbers depend on when a shard was split.
func rowsOf(d *store.Disk, r ident.Range) membucket.Rows {
	rows := membucket.Rows{}
	for _, span := range (journal.Machine{}).Spans(replication.Descriptor{Range: r}) {
		it := must.Get(d.DB.NewIter(span))
		for ok := it.SeekGE(span.Start); ok; ok = it.Next() {
			if key := it.Key(); key[0] < store.KindPartition || key[3] != 0 {
				rows[string(key)] = string(must.Get(it.Value()))
			}
		}
		_ = it.Close() // rows that are missing for that would show
	}
	return rows
}

func (s *simulation) promote() error {
	order := api.Promote{PrimaryIsDown: true, ReleaseCalls: true, Replaces: s.standbyOf}
	return s.request(http.MethodPost, s.machines[0].url()+"/v1/standby/promote", 10*time.Second, order, nil)
}

func (f *followed) promoteUnderAFault() error {
	f.bucket.Set(membucket.Weather{Rand: f.rand, Delay: 100 * time.Millisecond, Fails: 0.1})
	fault := f.drawFault()
	var striking sync.WaitGroup
	striking.Go(func() { f.inflict(fault, true) })
	err := eventually(f.promote)
	striking.Wait()
	for _, m := range f.machines {
		m.mayChange.Store(true)
	}
	return errors.Join(err, f.awaitWhole())
}

// The primary loses its bucket and then its life, under load and with calls pending. Its standby is promoted, and
// every promise must hold. The primary then comes back, at first without its bucket, and must do nothing.
func TestAPromotionKeepsEveryPromise(t *testing.T) {
	runDrill(t, shape(3, 8), shape(5, 0), func(d *drill) {
		d.old.startArchive(d.Context(), time.Hour)
		_, err := d.fresh.foundStandby(d.Context(), &d.old.bucket)
		d.must(err)
		time.Sleep(10 * time.Second)
		d.holdUpPayments()
		cut, err := d.old.awaitCut(d.Context(), time.Now())
		d.must(err)
		d.began = d.now() - time.Since(cut.Cut.From)
		d.old.bucket.Set(membucket.Weather{Silent: true})
		d.destroy()
		d.old.bucket.Set(membucket.Weather{})

		asked := time.Now()
		d.must(inTurn(d.fresh.promote, d.fresh.awaitWhole))
		if took := time.Since(asked); took > 10*time.Second {
			d.Errorf("the promotion took %v", took)
		}
		paid := len(d.old.provider.Debits())
		defer d.old.servePayments()()
		d.old.bucket.Set(membucket.Weather{Silent: true})
		for _, m := range d.old.machines {
			m.start()
		}
		time.AfterFunc(15*time.Second, func() { d.old.bucket.Set(membucket.Weather{}) })
		d.judgeSuccessor()
		if len(d.old.provider.Debits()) != paid {
			d.Errorf("the old primary has made calls: %+v", d.old.provider.Debits()[paid:])
		}
	})
}
