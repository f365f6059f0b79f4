package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	store "github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
)

var (
	archiveSeeds = flag.Uint64("archives", 6, "how many seeds TestArchivesUnderFaults plays")
	archiveFirst = flag.Uint64("first-archive", 1, "the first of them")
)

// A scenario of the simulator is played on a cluster that is being archived, to a bucket with faults of its own.
// The checker's promises must hold as ever. Then cuts are rebuilt from the bucket, and judged in two ways:
//
//   - Backups were taken meanwhile, from the replicas' own snapshots. The cut of each one's epoch must have the same
//     rows.
//   - A cut drawn at random must agree about all mail, and have the turns that its times promise, and no others.
func TestArchivesUnderFaults(t *testing.T) {
	for seed := *archiveFirst; seed < *archiveFirst+*archiveSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playArchived(t, Draw(seed), nil) })
	}
}

func TestArchivedCutsAgreeAboutMailWhenTicksAreLate(t *testing.T) {
	playArchived(t, lateTicks(), func(a *archived) { a.calm, a.samples = true, 40 })
}

// lateTicks slows the recorder's link to one node. So its shards hear of most epochs from mail and receipts first.
func lateTicks() Scenario {
	scenario := Scenario{
		Seed: 1, Nodes: 3, Founders: 3, Replicas: 3, Shards: 9, Rate: 150,
		Network: memnet.LAN, SyncTime: time.Millisecond,
	}
	slowLink := &Kind{name: "one slow link", do: func(k *strike) {
		k.impair(k.For, func() {
			k.net.Degrade(k.victims[:1], k.victims[1:],
				memnet.Conditions{Delay: 300 * time.Millisecond})
		})
	}}
	for _, link := range [][]int{{0, 1}, {1, 2}, {0, 2}} {
		scenario.Rounds = append(scenario.Rounds,
			Round{Storm: true, Faults: []Fault{{Kind: slowLink, Victims: link, For: 6 * time.Second}}})
	}
	return scenario
}

func TestAnArchiveFollowsSplitsWithoutNewBases(t *testing.T) {
	scenario := Scenario{Seed: 1, Nodes: 5, Founders: 1, Replicas: 3, Shards: 2, Rate: 40, Network: memnet.LAN}
	scenario.Idle = 5 * time.Second
	scenario.Rounds = []Round{{Faults: []Fault{{Kind: kindNamed("kill"), Victims: []int{0}, At: 4 * time.Second,
		For: time.Second}}}}
	a := playArchived(t, scenario, func(a *archived) { a.calm, a.baseEvery = true, time.Hour })
	if a.mostParents < 2 {
		t.Errorf("no cut had a shard that was rebuilt through two splits, but only through %d", a.mostParents)
	}
}

type archived struct {
	*simulation
	rand      *rand.Rand
	calm      bool // the bucket has no faults
	baseEvery time.Duration
	samples   int

	began   time.Time // the recorder's zero
	backups []takenBackup

	compared, judged, mostParents int
}

type takenBackup struct {
	epoch uint64
	rows  membucket.Rows
}

func playArchived(t *testing.T, scenario Scenario, tune func(*archived)) (a *archived) {
	cryptotest.SetGlobalRandom(t, scenario.Seed)
	synctest.Test(t, func(t *testing.T) {
		seedRuntime(scenario.Seed)
		var trace bytes.Buffer
		s := newSimulation(scenario, &trace)
		a = &archived{simulation: s, rand: env.Seeded(scenario.Seed, 71), baseEvery: 15 * time.Second, samples: 8}
		if a.began = time.Now().Add(-s.recorder.Now()); tune != nil {
			tune(a)
		}
		stopPayments := s.servePayments()
		s.fail(a.play(t.Context()))
		stopPayments()
		s.shutDown()

		h := s.recorder.History()
		h.ClockError = s.clockError
		s.fail(checker.Check(h).Err(checker.Minority, checker.Disks, checker.Deaths))
		s.fail(a.judge(t.Context(), h))
		if err := errors.Join(s.failures...); err != nil {
			t.Errorf("%s\n%v\n%v", &trace, scenario, err)
		}
		t.Logf("compared %d cuts with backups, and judged %d", a.compared, a.judged)
	})
	return a
}

func (a *archived) play(ctx context.Context) error {
	beside, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	all.Go(func() {
		if a.startArchive(beside, a.baseEvery) {
			all.Go(func() { a.spoilTheBucket(beside) })
			a.takeBackups(beside)
		}
	})
	err := a.simulation.play()
	stop()
	all.Wait()
	if err != nil {
		return err
	}
	// Whatever it has been through, it must come to make cuts again by itself.
	if _, err := a.awaitCut(ctx, time.Now().Add(a.Skew)); err != nil {
		return err
	}
	if !a.takeBackup(ctx) {
		return errors.New("the healed cluster cannot be backed up")
	}
	_, err = a.awaitCut(ctx, time.Now().Add(a.Skew))
	return err
}

func (s *simulation) startArchive(ctx context.Context, baseEvery time.Duration) bool {
	start := api.StartArchive{Place: "/archive",
		ArchiveSchedule: api.ArchiveSchedule{BaseEveryMs: baseEvery.Milliseconds()}}
	for s.request(http.MethodPost, s.machines[0].url()+"/v1/archive/start", 5*time.Second, start, nil) != nil {
		if !wake.After(ctx, 200*time.Millisecond) {
			return false
		}
	}
	return true
}

// awaitCut returns the first that has all which was acknowledged before a time.
func (s *simulation) awaitCut(ctx context.Context, after time.Time) (*archive.Record, error) {
	for giveUp := time.Now().Add(wholeWithin); ; time.Sleep(100 * time.Millisecond) {
		r, err := archive.In(&s.bucket).Newest(ctx)
		if err == nil && r.MadeCut() && r.Cut.From.After(after) {
			return r, nil
		} else if time.Now().After(giveUp) {
			return nil, fmt.Errorf("the archive has made no cut for %v: %+v, %v", wholeWithin, r, err)
		}
	}
}

func (a *archived) spoilTheBucket(ctx context.Context) {
	defer a.bucket.Set(membucket.Weather{})
	r := env.Seeded(a.Seed, 72)
	usual := membucket.Weather{Rand: r, Delay: 20 * time.Millisecond}
	a.bucket.Set(usual)
	for !a.calm && wake.After(ctx, between(r, time.Second, 5*time.Second)) {
		w := pick(r, usual, usual, usual, usual, membucket.Weather{Rand: r, Delay: time.Second},
			membucket.Weather{Rand: r, Fails: 0.3}, membucket.Weather{Rand: r, Fails: 0.3},
			membucket.Weather{Rand: r, Fails: 1})
		if r.IntN(20) == 0 {
			w.Silent = true
		}
		a.log.Warn("BUCKET", "delay", w.Delay, "fails", w.Fails, "silent", w.Silent)
		a.bucket.Set(w)
	}
}

func (a *archived) takeBackups(ctx context.Context) {
	for wake.After(ctx, between(a.rand, time.Second, 6*time.Second)) {
		a.takeBackup(ctx)
	}
}

// takeBackup may fail under the faults, as a backup may.
func (a *archived) takeBackup(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var to membucket.Bucket
	m, err := backup.Take(ctx, a.cluster(slowMarks), &to, backup.Options{})
	if err == nil {
		asked := must.Get(strconv.ParseUint(strings.Split(m.ID, "-")[1], 10, 64))
		a.backups = append(a.backups, takenBackup{journal.BackupEpochFrom(asked), to.Rows()})
	}
	return err == nil
}

func (a *archived) judge(ctx context.Context, h *checker.History) error {
	stored := archive.In(&a.bucket)
	newest, err := stored.NewestNumber(ctx)
	if err != nil {
		return err
	}
	var cuts []*archive.Record
	for n := range newest {
		if r := must.Get(stored.Record(ctx, n+1)); r.MadeCut() {
			cuts = append(cuts, r)
		}
	}
	for _, b := range a.backups {
		i := slices.IndexFunc(cuts, func(r *archive.Record) bool { return r.Cut.Epoch >= b.epoch })
		tooNew := func(g archive.Generation) bool { return g.Source.Base.Epoch >= b.epoch }
		if i < 0 || slices.ContainsFunc(cuts[i].Generations, tooNew) {
			continue
		}
		atBackup := *cuts[i] // its logs pass that epoch too
		atBackup.Cut.Epoch = b.epoch
		rows, err := a.rebuild(ctx, stored, &atBackup)
		if err == nil {
			err = rows.Equal(b.rows)
		}
		if a.compared++; err != nil {
			return fmt.Errorf("epoch %#x, from record %d: %w", b.epoch, atBackup.Number, err)
		}
	}
	a.rand.Shuffle(len(cuts), func(i, j int) { cuts[i], cuts[j] = cuts[j], cuts[i] })
	for _, cut := range cuts[:min(len(cuts), a.samples)] {
		rows, err := a.rebuild(ctx, stored, cut)
		if err == nil {
			err = errors.Join(mailAgrees(rows), a.hasItsTurns(rows, cut.Cut, h))
		}
		if a.judged++; err != nil {
			return fmt.Errorf("the cut %+v: %w", cut.Cut, err)
		}
	}
	if a.compared == 0 {
		return errors.New("no cut could be compared with a backup")
	}
	return nil
}

func (a *archived) rebuild(ctx context.Context, stored *archive.Archive, cut *archive.Record) (membucket.Rows, error) {
	for _, g := range cut.Generations {
		a.mostParents = max(a.mostParents, len(g.Source.Parents))
	}
	var to membucket.Bucket
	_, err := membucket.Extract(ctx, stored, cut, &to)
	return to.Rows(), err
}

// keyOf makes a key as the disk format has it.
func keyOf(kind byte, actor string, order []byte, name string) string {
	a, _ := ident.ParseActor(actor)
	key := append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(a.Slice())), order...)
	return string(key) + withLength(actor) + name
}

func withLength(text string) string {
	return string(binary.AppendUvarint(nil, uint64(len(text)))) + text
}

// mailAgrees finds a charge without its fee, and a fee whose charge is neither made nor on its way.
func mailAgrees(rows membucket.Rows) error {
	const kindOutbox = store.KindReceived + 1
	for key := range rows {
		if key[0] != store.KindSent && key[0] != store.KindReceived {
			continue
		}
		size, n := binary.Uvarint([]byte(key[3:]))
		from, to := key[3+n:][:size], key[3+n+int(size):]
		if key[0] == store.KindReceived {
			from, to = to, from
		}
		if !strings.HasPrefix(from, "shipment/") || !strings.HasPrefix(to, "account/") {
			continue
		}
		var sent, received journalpb.Count
		if err := errors.Join(sent.UnmarshalVT([]byte(rows[keyOf(store.KindSent, from, nil, to)])),
			received.UnmarshalVT([]byte(rows[keyOf(store.KindReceived, to, nil, from)]))); err != nil {
			return err
		}
		if received.Last > sent.Last {
			return fmt.Errorf("%s has had %d pieces of mail from %s, which has sent %d", to, received.Last, from,
				sent.Last)
		}
		for number := received.Last + 1; number <= sent.Last; number++ {
			name := withLength(to) + string(binary.BigEndian.AppendUint64(nil, number))
			if _, waits := rows[keyOf(kindOutbox, from, binary.BigEndian.AppendUint32(nil, sent.Topic), name)]; !waits {
				return fmt.Errorf("piece %d of the mail from %s to %s is at neither end", number, from, to)
			}
		}
	}
	return nil
}

func (a *archived) hasItsTurns(rows membucket.Rows, cut archive.Cut, h *checker.History) error {
	from, until := cut.From.Sub(a.began)-h.ClockError, cut.Until.Sub(a.began)+h.ClockError
	firstSent := map[[2]string]time.Duration{}
	for _, s := range h.Sends {
		if first, again := firstSent[[2]string{s.Actor, s.ID}]; !again || s.Call < first {
			firstSent[[2]string{s.Actor, s.ID}] = s.Call
		}
	}
	for _, s := range h.Sends {
		if s.Status != http.StatusOK || !strings.HasPrefix(s.Actor, "shipment/") {
			continue
		}
		var head journalpb.Head
		if err := head.UnmarshalVT([]byte(rows[keyOf(store.KindHead, s.Actor, nil, "")])); err != nil {
			return err
		}
		switch has := head.Position >= uint64(s.Position); {
		case !has && s.Return < from:
			return fmt.Errorf("it lacks %+v, which was acknowledged before %v", s.Exchange, from)
		case has && firstSent[[2]string{s.Actor, s.ID}] > until:
			return fmt.Errorf("it has %+v, which was sent after %v", s.Exchange, until)
		}
	}
	return nil
}

// The cluster is lost under load, with calls pending, and restored from a cut of its archive. Every promise must hold.
func TestRestoreFromAnArchiveKeepsEveryPromise(t *testing.T) {
	runDrill(t, shape(3, 8), shape(5, 3), func(d *drill) {
		d.old.startArchive(d.Context(), time.Hour)
		d.holdUpPayments()
		cut, err := d.old.awaitCut(d.Context(), time.Now())
		d.must(err)
		d.began = d.now() - time.Since(cut.Cut.From)
		d.destroy()
		stored := archive.In(&d.old.bucket)
		chosen, err := stored.CutAt(d.Context(), cut.Cut.Until.Add(500*time.Millisecond))
		d.must(err)
		if chosen.Number != cut.Number {
			d.Fatalf("the cut is %+v, and not %+v", chosen.Cut, cut.Cut)
		}
		_, err = membucket.Extract(d.Context(), stored, chosen, d.store)
		d.must(err)
		d.judge()
	})
}
