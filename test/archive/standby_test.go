package archive_test

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

const (
	promotePath = "/v1/standby/promote"
	isDown      = `{"primary_is_down": true}`
	noStandby   = `{"no_standby": true}`
)

// foundStandby founds one, whose story's Nodes are its own. Its bucket has the same files, and its own weather.
func (s *story) foundStandby(nodes int, delay time.Duration, prepare func(*memcluster.Node)) *story {
	s.t.Helper()
	own := *s.Cluster
	own.Nodes = nil
	w := &story{Cluster: &own, t: s.t, bucket: new(membucket.Bucket), archive: s.archive, ids: "west-"}
	w.bucket.Show(s.bucket)
	for range nodes {
		n := s.Add()
		w.Nodes = append(w.Nodes, n)
		n.Config.Join = []string{w.Nodes[0].Config.Listen}
		n.Config.OpenStore = func(string) (objects.Store, error) { return w.bucket.Remote(nil), nil }
		if prepare != nil {
			prepare(n)
		}
		n.Start()
	}
	time.Sleep(2 * time.Second)
	request := must.Get(backup.StandbyInit(s.t.Context(), s.archive, "/archive", delay, api.Init{Nodes: nodes}))
	w.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/init", "", string(must.Get(json.Marshal(request))))
	time.Sleep(5 * time.Second)
	return w
}

// standby is one that its primary has agreed to, without a failover.
func (s *story) standby(nodes int, delay time.Duration, prepare func(*memcluster.Node)) *story {
	s.t.Helper()
	s.cut()
	before := s.fences()
	w := s.foundStandby(nodes, delay, prepare)
	s.cut()
	if !s.cut().Followed || s.fences() != before {
		s.t.Fatalf("the standby is %+v, and its primary has had %v more fences", w.status(), s.fences()-before)
	}
	time.Sleep(time.Second)
	return w
}

func (s *story) primaries() []*memcluster.Node { return s.Nodes[:3] }

func (s *story) killPrimary() {
	for _, n := range s.primaries() {
		n.Kill()
	}
}

func (s *story) startPrimary() {
	for _, n := range s.primaries() {
		n.Start()
	}
	time.Sleep(10 * time.Second)
}

func (s *story) status() (status api.StandbyStatus) {
	s.t.Helper()
	s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodGet, "/v1/standby", "", "")), &status))
	return status
}

// wantAt waits for every shard to reach a cut, or a later one.
func (s *story) wantAt(cut *archive.Record) {
	s.t.Helper()
	for began := time.Now(); s.status().AppliedMs < cut.Cut.From.UnixMilli(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			s.t.Fatalf("the standby does not reach %+v: %+v", cut.Cut, s.status())
		}
	}
}

// promote returns once the cluster serves, which must be soon.
func (s *story) promote(body string) {
	s.t.Helper()
	s.want(http.StatusOK, "until_ms", http.MethodPost, promotePath, "", body)
	s.wantReady()
}

func replacing(primary string) string {
	return fmt.Sprintf(`{"primary_is_down": true, "replaces": %q}`, primary)
}

func (s *story) wantReady() {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		status, why := s.Nodes[0].Get("/readyz")
		if status == http.StatusOK {
			return
		} else if time.Since(began) > 10*time.Second {
			s.t.Fatal(why)
		}
	}
}

// wantFees checks the shipments of [story.charge], and that their account has had each fee once.
func (s *story) wantFees(cents int) {
	s.t.Helper()
	time.Sleep(5 * time.Second)
	read := func(actor string, state any) {
		var got api.State
		s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodGet, "/v1/actors/"+actor, "", "")), &got))
		s.Must(json.Unmarshal(got.State, state))
	}
	var fees int64
	for n := range 20 {
		var shipment freight.Shipment
		read(fmt.Sprint("shipment/", n), &shipment)
		fees += shipment.FeesCents
	}
	var account freight.Account
	if read("account/a", &account); fees != int64(cents) || account.ChargedCents != fees {
		s.t.Fatalf("the fees are %d cents, and the charges %d; want %d", fees, account.ChargedCents, cents)
	}
}

func (s *story) wantClosed(words string) {
	s.t.Helper()
	s.want(http.StatusServiceUnavailable, words, http.MethodPost, "/v1/actors/shipment/0/customs_fee", "closed",
		`{"account": "a", "cents": 1}`)
}

func (s *story) view() (view api.Cluster) {
	s.t.Helper()
	s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodGet, "/v1/cluster", "", "")), &view))
	return view
}

func at(cut *archive.Record) string {
	return fmt.Sprintf(`{"primary_is_down": true, "at_ms": %d, "ignore_later_erasures": true}`, cut.Cut.Until.UnixMilli())
}

func TestAStandbyServesOnlyOnceItIsPromoted(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.charge(3 * time.Second)
		s.start()
		w := s.standby(3, 0, nil)
		s.charge(3 * time.Second)
		w.wantAt(s.cut())
		w.wantClosed("is a standby")
		w.wantFinding("standby", "serves nothing")
		w.wantFinding("hostless", "")
		w.want(http.StatusConflict, "not founded to restore", http.MethodPost, "/v1/restore/finish", "",
			fmt.Sprintf(`{"backup": %q}`, w.view().Attempt))
		s.want(http.StatusConflict, "in no standby", http.MethodPost, promotePath, "", isDown)
		w.want(http.StatusBadRequest, "your word", http.MethodPost, promotePath, "", "{}")

		s.killPrimary()
		time.Sleep(2 * time.Minute)
		w.wantFinding("standby_behind", "late")
		if lag := gauge(w.Nodes[0], "keelhaul_standby_lag_seconds"); lag < 119 || lag > 123 {
			s.t.Errorf("the standby is said to be %v s late", lag)
		}
		asked := time.Now()
		ofAnother := replacing(w.view().ID)
		w.want(http.StatusConflict, "nothing was promoted", http.MethodPost, promotePath, "", ofAnother)
		w.promote(isDown)
		w.promote(replacing(w.status().Primary))
		w.want(http.StatusConflict, "this cluster is a primary", http.MethodPost, promotePath, "", isDown)
		w.want(http.StatusConflict, "nothing was promoted", http.MethodPost, promotePath, "", ofAnother)
		w.wantFees(s.sent)
		view := w.view()
		if view.CallsHeld == "" || len(view.BreaksMs) != 1 || view.BreaksMs[0] < asked.UnixMilli() {
			s.t.Errorf("calls are held by %q, since %v", view.CallsHeld, view.BreaksMs)
		}
		w.want(http.StatusOK, `"duplicate":true`, http.MethodPost, "/v1/actors/shipment/0/customs_fee", "id-1",
			`{"account": "a", "cents": 1}`)
		w.want(http.StatusConflict, "handed over", http.MethodPost, "/v1/archive/start", "", `{"place": "/archive"}`)

		// It is a cluster like any other, with a standby of its own.
		w.bucket.Show(nil)
		w.archive = archive.In(w.bucket)
		w.start()
		w.charge(2 * time.Second)
		w.wantWhole()
		w.wantFees(s.sent + w.sent)
	})
}

// The primary's tokens leap with a recovery, long after the standby was founded.
func TestAStandbyFollowsAForcedRecovery(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(3, 0, nil)
		s.charge(3 * time.Second)
		s.Nodes[0].PowerOff()
		kept := s.sent
		s.Nodes[0], s.Nodes[1] = s.Nodes[1], s.Nodes[0]
		time.Sleep(5 * time.Second)
		s.charge(2 * time.Second)
		s.send("shipment/lost", "customs_fee", `{"account": "b", "cents": 1}`)
		lost := s.sent - kept
		w.wantAt(s.cut())
		s.Nodes[0], s.Nodes[1] = s.Nodes[1], s.Nodes[0]
		s.Nodes[1].PowerOff()
		s.Nodes[2].PowerOff()
		s.Nodes[0].Start()
		time.Sleep(10 * time.Second)
		s.ask(http.MethodPost, "/v1/cluster/vouch", "", "{}")
		time.Sleep(5 * time.Second)
		s.recover(api.Recover{DropArchivedTurns: true})
		s.charge(2 * time.Second)
		w.wantAt(s.cut())

		// These fences are in no cut that the standby has.
		w.bucket.Show(s.bucket.Clone())
		var last, first api.Ack
		for range 3 {
			s.Nodes[0].Kill()
			s.Nodes[0].Start()
			time.Sleep(10 * time.Second)
		}
		const path, scan = "/v1/actors/shipment/x/carrier_event", `{"code": "scan"}`
		s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodPost, path, "last", scan)), &last))
		s.Nodes[0].Kill()
		w.promote(isDown)
		w.wantFees(s.sent - lost)
		w.want(http.StatusOK, `"position":0`, http.MethodGet, "/v1/actors/shipment/lost", "", "")
		s.Must(json.Unmarshal([]byte(w.want(http.StatusOK, "", http.MethodPost, path, "first", scan)), &first))
		if first.Token <= last.Token {
			s.t.Errorf("the primary reached token %d, and its successor gave %d", last.Token, first.Token)
		}
	})
}

func TestOnlyOneOfTwoStandbysIsPromoted(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		a, b := s.standby(1, 0, nil), s.standby(1, 0, nil)
		s.charge(3 * time.Second)
		s.cut()
		s.killPrimary()
		statuses := make(chan int)
		for _, w := range []*story{a, b} {
			go func() {
				status, _ := w.ask(http.MethodPost, promotePath, "", isDown)
				statuses <- status
			}()
		}
		if sum := <-statuses + <-statuses; sum != http.StatusOK+http.StatusConflict {
			s.t.Fatalf("the answers add up to %d", sum)
		}
		time.Sleep(10 * time.Second)
		if a.status().State != api.StandbyPromoted {
			a, b = b, a
		}
		a.wantFees(s.sent)
		b.wantClosed("is a standby")
		b.wantFinding("standby_behind", "promoted instead")
		if _, err := backup.StandbyInit(s.t.Context(), s.archive, "/archive", 0, api.Init{}); err == nil {
			s.t.Error("another standby could be founded")
		}
	})
}

// The operator's word is false here.
func TestAPrimaryThatRunsStopsAtTheSeal(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start(`"cut_every_ms": 20000`)
		w := s.standby(1, 0, nil)
		w.want(http.StatusOK, "", http.MethodPost, promotePath, "", isDown) // between two records
		time.Sleep(2100 * time.Millisecond)
		s.wantClosed("promoted in place of this one")
		s.wantFinding("succeeded", "has stopped")
		s.refusesStart(http.StatusConflict, "promoted in place of this one", `{"place": "/archive"}`)
		time.Sleep(2 * time.Minute)
		if newest := must.Get(s.archive.Newest(s.t.Context())); newest.Seal == nil {
			s.t.Errorf("the seal is followed by %+v", newest)
		}

		// It needs no archive to remember that.
		s.bucket.Set(membucket.Weather{Silent: true})
		s.killPrimary()
		s.startPrimary()
		s.wantClosed("promoted in place of this one")
		s.want(http.StatusConflict, "--revive", http.MethodPost, "/v1/archive/stop", "", "{}")
		s.want(http.StatusConflict, "--revive", http.MethodPost, "/v1/archive/stop", "", noStandby)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", `{"revive": true}`)
		s.wantReady()
		s.charge(time.Second)
		s.bucket.Set(membucket.Weather{})
		s.refusesStart(http.StatusConflict, "handed over to cluster", `{"place": "/archive"}`)
	})
}

func TestAPrimaryKeepsTheArchiveThatItsStandbyWouldSeal(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.want(http.StatusConflict, "--no-standby", http.MethodPost, "/v1/archive/stop", "", "{}")
		s.charge(3 * time.Second)
		s.cut()
		s.killPrimary()
		w.promote(isDown)
		w.wantFees(s.sent)
		s.startPrimary()
		s.wantClosed("promoted in place of this one")
	})
}

func TestAnArchiveThatIsStartedAgainClaimsNoOldAgreement(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.standby(1, 0, nil)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
		time.Sleep(5 * time.Second)
		last := must.Get(s.archive.Newest(s.t.Context()))
		s.start()
		time.Sleep(10 * time.Second)
		if first := must.Get(s.archive.Record(s.t.Context(), last.Number+1)); first.Followed {
			s.t.Error("a seal may follow a record of a cluster that looks for none")
		}
		if !s.cut().Followed {
			s.t.Error("it has not agreed again")
		}
	})
}

// The Helm chart goes by this probe.
func TestAStandbysRestartsArePacedByItsProbe(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(3, 0, nil)
		passes := func(n *memcluster.Node) bool {
			status, _ := n.Get("/readyz?caught_up=true")
			return status == http.StatusOK
		}
		for _, n := range w.Nodes {
			n.Kill()
			s.charge(time.Second)
			n.Start()
			for began := time.Now(); !passes(n); time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > time.Minute {
					s.t.Fatal(n.Get("/readyz?caught_up=true"))
				}
			}
		}
		w.wantAt(s.cut())
		w.want(http.StatusServiceUnavailable, "is a standby", http.MethodGet, "/readyz", "", "")

		w.Nodes[1].Kill()
		w.Nodes[2].Kill()
		if time.Sleep(30 * time.Second); passes(w.Nodes[0]) {
			s.t.Error("a node passes without a majority")
		}
	})
}

func TestAStandbyCountsOnceItsPrimaryHasAgreed(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.cut()
		s.killPrimary()
		w := s.foundStandby(1, 0, nil)
		w.wantFinding("standby_behind", "not yet agreed")
		w.want(http.StatusConflict, "not yet agreed", http.MethodPost, promotePath, "", isDown)

		s.bucket.Set(membucket.Weather{Silent: true})
		s.startPrimary()
		s.charge(3 * time.Second)
		s.bucket.Set(membucket.Weather{})
		time.Sleep(30 * time.Second)
		s.killPrimary()
		w.promote(isDown)
		w.wantFees(s.sent)
	})
}

func TestAPrimaryThatReturnsWithoutItsBucketWaits(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.standby(1, 0, nil)
		s.bucket.Set(membucket.Weather{Silent: true})
		for _, n := range s.primaries() { // one at a time, they need no bucket
			n.Kill()
			n.Start()
			time.Sleep(10 * time.Second)
		}
		s.charge(time.Second)

		s.killPrimary()
		s.startPrimary()
		s.wantClosed("no standby was promoted")
		s.want(http.StatusServiceUnavailable, "no standby was promoted", http.MethodGet, "/readyz", "", "")
		s.bucket.Set(membucket.Weather{})
		time.Sleep(20 * time.Second)
		s.charge(time.Second)

		s.killPrimary()
		s.bucket.Set(membucket.Weather{Silent: true})
		s.startPrimary()
		s.want(http.StatusConflict, "--no-standby", http.MethodPost, "/v1/archive/stop", "", "{}")
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
		s.wantReady()
		s.charge(time.Second)
	})
}

func TestAPromotionOutlastsItsStandbysNodes(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(3, time.Hour, nil) // so that it has applied nothing
		s.charge(5 * time.Second)
		s.cut()
		s.killPrimary()
		w.bucket.Set(membucket.Weather{Rand: env.Seeded(1, 0), Delay: 400 * time.Millisecond})
		w.want(http.StatusOK, "", http.MethodPost, promotePath, "", `{"primary_is_down": true, "release_calls": true}`)
		for _, n := range w.Nodes {
			n.Kill()
			n.Start()
		}
		time.Sleep(30 * time.Second)
		w.wantFees(s.sent)
		if held := w.view().CallsHeld; held != "" {
			s.t.Errorf("calls are held by %s", held)
		}
	})
}

// onePart gives a process one part of a large base, and then hangs.
type onePart struct {
	objects.Store
	given *atomic.Bool
}

func (s onePart) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, limit)
	if len(data) > 1<<20 && s.given.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return data, err
}

func TestABaseIsLoadedAcrossRestarts(t *testing.T) {
	tell(t, nil, func(s *story) {
		var codes []string
		for range 40 {
			code := make([]byte, 300<<10)
			_, _ = rand.Read(code) // it never fails
			codes = append(codes, hex.EncodeToString(code))
			s.send("shipment/big", "carrier_event", fmt.Sprintf(`{"code": %q}`, codes[len(codes)-1]))
		}
		s.start()
		var given atomic.Bool
		w := s.standby(1, 0, func(n *memcluster.Node) {
			n.Config.OpenStore = func(string) (objects.Store, error) { return onePart{s.bucket, &given}, nil }
		})
		s.killPrimary()
		restarts := 0
		for ; w.status().AppliedMs == 0 && restarts < 20; restarts++ {
			w.Nodes[0].Kill()
			given.Store(false)
			w.Nodes[0].Start()
			time.Sleep(5 * time.Second)
		}
		if restarts < 2 {
			s.t.Errorf("the base took only %d restarts", restarts)
		}
		w.promote(isDown)
		for i, code := range codes {
			path := fmt.Sprint("/v1/actors/shipment/big/history?limit=1&from=", i+1)
			if _, turn := w.ask(http.MethodGet, path, "", ""); !strings.Contains(turn, code) {
				s.t.Fatalf("turn %d is %.200s", i+1, turn)
			}
		}
	})
}

// The standby first hears of the splits from the seal, and needs two rounds of them.
func TestAPromotionWaitsForTheStandbyToSplit(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, time.Hour, nil)
		for range 4 {
			n := s.Add()
			n.Config.OpenStore = s.Nodes[0].Config.OpenStore
			n.Start()
		}
		s.charge(30 * time.Second)
		if shards := len(s.cut().Generations); shards != 12 || w.status().Shards != 3 {
			s.t.Fatalf("the primary has %d shards, and the standby %d", shards, w.status().Shards)
		}
		for _, n := range slices.Concat(s.primaries(), s.Nodes[4:]) {
			n.Kill()
		}
		w.promote(isDown)
		w.wantFees(s.sent)
	})
}

func TestAPromotionMayGoBackToAnEarlierCut(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				w := s.standby(3, delay, nil)
				s.charge(70 * time.Second)
				good, fees := s.cut(), s.sent
				s.charge(20 * time.Second)
				s.send("shipment/mistake", "customs_fee", `{"account": "a", "cents": 1}`)
				s.cut()
				time.Sleep(time.Second)
				if age := time.Since(time.UnixMilli(w.status().AppliedMs)); age < delay || age > delay+6*time.Second {
					s.t.Errorf("the standby is at a cut that is %v old", age)
				}
				s.killPrimary()
				w.want(http.StatusConflict, "its oldest is at", http.MethodPost, promotePath, "",
					`{"primary_is_down": true, "at_ms": 1}`)
				w.promote(at(good))
				w.wantFees(fees)
				w.want(http.StatusOK, `"position":0`, http.MethodGet, "/v1/actors/shipment/mistake", "", "")
				w.want(http.StatusConflict, "cannot be changed", http.MethodPost, promotePath, "",
					fmt.Sprintf(`{"primary_is_down": true, "at_ms": 1, "replaces": %q}`, w.status().Primary))
			})
		})
	}
}

// spoil changes a byte in each chunk that a record has added.
func (s *story) spoil(r *archive.Record) {
	for _, segment := range r.Segments {
		data := []byte(string(s.bucket.Files()[segment.Name]))
		for _, c := range segment.Chunks {
			data[c.Offset+c.Bytes/2] ^= 1
		}
		s.Must(s.bucket.Put(s.t.Context(), segment.Name, data))
	}
}

func TestAStandbyGetsPastDamageByTheNextBase(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(3, 0, nil)
		s.charge(3 * time.Second)
		good := s.cut()
		w.wantAt(good)
		w.bucket.Set(membucket.Weather{Silent: true})
		s.charge(3 * time.Second)
		s.spoil(s.cut())
		s.charge(3 * time.Second)
		w.bucket.Set(membucket.Weather{})
		time.Sleep(20 * time.Second)
		w.wantFinding("standby_behind", "damaged")
		w.want(http.StatusConflict, "give --at", http.MethodPost, promotePath, "", isDown)

		s.start(`"base_every_ms": 10000`)
		time.Sleep(10 * time.Second)
		w.wantAt(s.cut())
		s.killPrimary()
		w.promote(isDown)
		w.wantFees(s.sent)
	})
}

func TestAStandbyFollowsNoOtherArchiveInItsPlace(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", noStandby)
		time.Sleep(5 * time.Second)
		for name := range s.bucket.Files() {
			s.Must(s.bucket.Delete(s.t.Context(), name))
		}
		s.start()
		time.Sleep(time.Minute)
		w.wantFinding("standby_behind", "the standby began with")
		w.want(http.StatusConflict, "the standby began with", http.MethodPost, promotePath, "", isDown)
	})
}

// Eras are counted by the retention of the founding until a shard has noted another.
func TestASuccessorHasItsPrimarysSettings(t *testing.T) {
	tellWith(t, providePayments, `"retention_ms": 70000`, func(s *story) {
		s.start()
		w := s.standby(3, 0, providePayments)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/calls/hold", "", `{"service": "payments"}`)
		s.want(http.StatusOK, "", http.MethodPost, "/v1/cluster/settings", "", `{"retention_ms": 350000}`)
		s.charge(100 * time.Second)
		was := must.Get(s.archive.Origin(s.t.Context(), s.cut()))
		s.killPrimary()
		w.promote(isDown)
		time.Sleep(30 * time.Second)
		view := w.view()
		if view.RetentionMs != 350_000 || len(view.HeldServices) != 1 || was.FirstRetentionMs != 70_000 ||
			view.Lineage != fmt.Sprintf("%016x", was.Lineage) {
			s.t.Errorf("the primary had %+v, and its successor has %+v", was, view)
		}
		w.want(http.StatusOK, `"id-1"`, http.MethodGet, "/v1/actors/shipment/0/history?from=1&limit=1", "", "")
	})
}

type note struct{ Text string }

func TestAStandbyWhoseProgramCannotReadTheCutIsNotPromoted(t *testing.T) {
	type otherNote struct{ Text []int }
	with := func(notes actor.Definition) func(*memcluster.Node) {
		return func(n *memcluster.Node) {
			n.Config.Types = must.Get(actor.Registry(freight.Shipments, freight.Accounts, notes))
		}
	}
	deploy := func(nodes []*memcluster.Node, release func(*memcluster.Node)) {
		for _, n := range nodes {
			must.Do(t, n.Stop())
			release(n)
			n.Start()
			time.Sleep(10 * time.Second)
		}
	}
	right, wrong := with(actor.Define[note]("note")), with(actor.Define[otherNote]("note"))
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, wrong)
		s.charge(3 * time.Second)
		deploy(s.primaries(), right)
		w.wantAt(s.cut())
		w.wantFinding("standby_behind", "the primary's release")
		w.want(http.StatusConflict, "the primary's release", http.MethodPost, promotePath, "", isDown)
		deploy(w.Nodes, right)
		s.killPrimary()
		w.promote(isDown)
		w.wantFees(s.sent)
	})
}
