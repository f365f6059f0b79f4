package archive_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

const awaitPrimary = `{"await_primary": true}`

// wantRefusal checks that a promotion has changed nothing, and returns the time that it advises, if any.
func (s *story) wantRefusal(words, body string) (advised string) {
	s.t.Helper()
	answer := s.want(http.StatusConflict, words, http.MethodPost, promotePath, "", body)
	if newest := must.Get(s.archive.Newest(s.t.Context())); newest.Seal != nil {
		s.t.Fatalf("the archive has been sealed: %s", answer)
	}
	if found := regexp.MustCompile(`--at (\S+Z)`).FindStringSubmatch(answer); found != nil {
		at := must.Get(time.Parse(time.RFC3339, found[1]))
		return fmt.Sprintf(`{"primary_is_down": true, "at_ms": %d}`, at.UnixMilli())
	}
	return ""
}

func (s *story) spoilBase(g archive.Generation) {
	part := must.Get(s.archive.Contents(s.t.Context(), g.Source.Base)).Parts[0]
	data := []byte(string(s.bucket.Files()[part.Name]))
	data[len(data)/2] ^= 1
	s.Must(s.bucket.Put(s.t.Context(), part.Name, data))
}

func TestNoCutIsSealedThatAShardCannotReach(t *testing.T) {
	// The archive has the cuts early, between and late. Only the last has the second lot of fees.
	for name, c := range map[string]struct {
		delay  time.Duration
		behind bool // the standby has read nothing after early
		blind  bool // the damage is after the advised cut, and so may hide an erasure
		harm   func(s *story, early, between *archive.Record)
		order  func(early, late *archive.Record) string
	}{
		"an earlier cut with a bad base": {
			harm:  func(s *story, early, _ *archive.Record) { s.spoilBase(early.Generations[1]) },
			order: func(early, _ *archive.Record) string { return at(early) },
		},
		"an earlier cut with a bad log": {
			harm:  func(s *story, early, _ *archive.Record) { s.spoil(early) },
			order: func(early, _ *archive.Record) string { return at(early) },
		},
		"a cut beyond known damage": {
			behind: true, blind: true,
			harm:  func(s *story, _, between *archive.Record) { s.spoil(between) },
			order: func(_, late *archive.Record) string { return at(late) },
		},
		"a cut beyond damage that the delay hides": {
			delay: 20 * time.Second, blind: true,
			harm:  func(s *story, _, between *archive.Record) { s.spoil(between) },
			order: func(_, _ *archive.Record) string { return isDown },
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.charge(3 * time.Second)
				s.start()
				w := s.standby(3, c.delay, nil)
				time.Sleep(c.delay)
				fees, early := s.sent, s.cut()
				time.Sleep(2 * time.Second)
				if c.behind {
					w.bucket.Show(s.bucket.Clone())
				}
				time.Sleep(time.Second)
				between := s.cut()
				s.charge(2 * time.Second)
				late := s.cut()
				time.Sleep(2 * time.Second)
				s.killPrimary()
				c.harm(s, early, between)
				w.bucket.Show(s.bucket)
				time.Sleep(2 * time.Second)

				next := w.wantRefusal("cannot reach the cut", c.order(early, late))
				if next == "" { // its rows are whole, and later
					next, fees = isDown, s.sent
				}
				if c.blind {
					w.wantRefusal("actors may have been erased after that cut: the archive is damaged", next)
					next = strings.TrimSuffix(next, "}") + `, "ignore_later_erasures": true}`
				}
				w.promote(next)
				w.wantFees(fees)
			})
		})
	}
}

func TestAStandbyKeepsItsRowsUntilItHasReadTheNextBase(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.charge(3 * time.Second)
		s.start()
		w := s.standby(1, 0, nil)
		w.bucket.Show(s.bucket.Clone())
		time.Sleep(2 * time.Second)
		s.spoil(s.cut())
		s.start(`"base_every_ms": 10000`)
		time.Sleep(15 * time.Second)
		s.killPrimary()
		time.Sleep(time.Second)
		for _, g := range must.Get(s.archive.CutAt(s.t.Context(), archive.Latest)).Generations {
			s.spoilBase(g)
		}
		w.bucket.Show(s.bucket)
		time.Sleep(20 * time.Second)
		w.wantFinding("standby_behind", "does not match its checksum")
		if status := w.status(); status.Loading != 0 {
			s.t.Errorf("it has given up rows: %+v", status)
		}
	})
}

func TestAPromotionAsksBeforeItGivesUpMoreThanSeconds(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.charge(3 * time.Second)
		last := s.cut()
		s.killPrimary()
		// The primary goes on writing records while a shard is down.
		for range 30 {
			time.Sleep(time.Second)
			last = last.Repeated(time.Now())
			s.Must(s.archive.Append(s.t.Context(), last))
		}
		w.promote(w.wantRefusal("after its newest cut", isDown))
		w.wantFees(s.sent)
	})
}

func TestAPrimaryThatWritesIsNotTakenForDown(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		cut := s.cut()
		for _, order := range []string{isDown, awaitPrimary, at(cut)} {
			w.wantRefusal("still writes", order)
		}
		s.charge(time.Second)
		w.wantAt(s.cut())
	})
}

// Sends go to both clusters all the time. The last that the primary takes must come before the successor's first.
func TestTwoClustersNeverBothAcknowledge(t *testing.T) {
	for name, c := range map[string]struct {
		bucket      membucket.Weather
		nodeDown    bool
		idle        time.Duration // before the promotion
		least, most time.Duration // that the promotion takes
	}{
		"the primary confirms the seal": {most: 10 * time.Second},
		"one of its nodes cannot":       {nodeDown: true, least: archive.Lease, most: archive.Lease + 20*time.Second},
		"it has no bucket": {
			bucket: membucket.Weather{Silent: true}, idle: time.Minute, least: 2 * time.Minute, most: 140 * time.Second,
		},
		"its lease is over": {bucket: membucket.Weather{Silent: true}, idle: 4 * time.Minute, most: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				w := s.standby(3, 0, nil)
				if c.nodeDown {
					s.down = s.Nodes[2]
					s.down.Kill()
				}
				cut := s.cut()
				s.cut()
				s.bucket.Set(c.bucket)
				time.Sleep(c.idle)
				began := time.Now()
				w.want(http.StatusOK, "", http.MethodPost, promotePath, "",
					fmt.Sprintf(`{"await_primary": true, "at_ms": %d}`, cut.Cut.Until.UnixMilli()))
				takes := func(by *story) bool {
					status, _ := by.ask(http.MethodPost, "/v1/actors/shipment/0/carrier_event",
						fmt.Sprint(time.Now().UnixNano()), `{"code": "scan"}`)
					return status == http.StatusOK
				}
				for ; !takes(w) && time.Since(began) < c.most; time.Sleep(500 * time.Millisecond) {
					takes(s)
				}
				if took := time.Since(began); took < c.least || took >= c.most {
					s.t.Errorf("the promotion took %v: %+v", took, w.status())
				}
				s.wantNoHost(20 * time.Second)
			})
		})
	}
}

func TestTheOperatorsWordEndsTheWaitForTheLease(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.killPrimary()
		w.want(http.StatusOK, "", http.MethodPost, promotePath, "", awaitPrimary)
		s.startPrimary() // and cannot confirm the seal, since it might be a copy
		time.Sleep(30 * time.Second)
		w.wantClosed("is a standby")
		if troubles := w.status().Troubles; !strings.Contains(fmt.Sprint(troubles), "--primary-is-down") {
			s.t.Errorf("it is held up by %q", troubles)
		}
		w.promote(isDown)
	})
}

func TestAPrimaryOfVersion13NeedsTheOperatorsWord(t *testing.T) {
	tell(t, func(n *memcluster.Node) { n.Config.ClusterVersion = 13 }, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		s.killPrimary()
		w.wantRefusal("keeps to no lease", awaitPrimary)
		w.promote(isDown)
	})
}

func TestARepeatedPromotionMustAskForTheSame(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(1, 0, nil)
		earlier, chosen, later := s.cut(), s.cut(), s.cut()
		s.killPrimary()
		order := func(cut *archive.Record, release bool) string {
			asked := api.Promote{PrimaryIsDown: true, ReleaseCalls: release, Replaces: w.status().Primary}
			if cut != nil {
				asked.AtMs = cut.Cut.Until.UnixMilli() + 1
			}
			return string(must.Get(json.Marshal(asked)))
		}
		for range 2 { // while it opens, and once it serves
			w.want(http.StatusOK, "", http.MethodPost, promotePath, "", order(chosen, true))
			for _, other := range []string{order(chosen, false), order(earlier, true), order(later, true), order(nil, true)} {
				w.want(http.StatusConflict, "cannot be changed", http.MethodPost, promotePath, "", other)
			}
			w.wantReady()
		}
	})
}

func TestAStandbyRefusesTheOrdersThatItWouldNotKeep(t *testing.T) {
	tell(t, providePayments, func(s *story) {
		s.start()
		w := s.standby(1, 0, providePayments)
		for path, body := range map[string]string{
			"/v1/calls/hold":       `{"service": "payments"}`,
			"/v1/cluster/settings": `{"retention_ms": 2592000000}`,
			"/v1/schemas/forget":   `{"schema": "shipment/state/1", "force": true}`,
		} {
			w.want(http.StatusConflict, "a standby has its primary's", http.MethodPost, path, "", body)
		}
	})
}

// beforeSeal does something just before the archive is sealed.
type beforeSeal struct {
	objects.Store
	do func()
}

func (s beforeSeal) Create(ctx context.Context, name string, data []byte) error {
	s.do()
	return s.Store.Create(ctx, name, data)
}

func TestAPruningLeavesTheCutOfAPromotion(t *testing.T) {
	for _, when := range []string{"before the seal", "after the seal"} {
		t.Run(when, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start(`"keep_ms": 60000`, `"base_every_ms": 10000`)
				prune := func(at time.Time) { must.Get(s.archive.Prune(s.t.Context(), at)) }
				w := s.standby(1, 0, func(n *memcluster.Node) {
					if when == "before the seal" {
						store := beforeSeal{s.bucket, func() { prune(time.Now()) }}
						n.Config.OpenStore = func(string) (objects.Store, error) { return store, nil }
					}
				})
				s.charge(3 * time.Second)
				good := s.cut()
				time.Sleep(90 * time.Second)
				s.killPrimary()
				w.want(http.StatusOK, "", http.MethodPost, promotePath, "", at(good))
				prune(time.Now().Add(24 * time.Hour))
				w.wantReady()
				w.wantFees(s.sent)
				s.rows(good)
			})
		})
	}
}

// The primary grows, and so splits, while one of the standby's nodes has the fault.
func TestOneNodesFaultStopsNoStandby(t *testing.T) {
	for _, fault := range []string{"dead", "without its bucket", "without its mount"} {
		for victim := range 3 {
			t.Run(fmt.Sprint(fault, victim), func(t *testing.T) {
				tell(t, nil, func(s *story) {
					s.start()
					var own membucket.Bucket
					own.Show(s.bucket)
					w := s.standby(3, 0, func(n *memcluster.Node) {
						if n.Config.Name == fmt.Sprint("n", 4+victim) {
							n.Config.OpenStore = func(string) (objects.Store, error) { return own.Remote(nil), nil }
						}
					})
					switch fault {
					case "dead":
						w.Nodes[victim].Kill()
					case "without its bucket":
						own.Set(membucket.Weather{Silent: true})
					default:
						own.Show(new(membucket.Bucket))
					}
					w.Nodes[0], w.Nodes[(victim+1)%3] = w.Nodes[(victim+1)%3], w.Nodes[0]
					newcomer := s.Add()
					newcomer.Config.OpenStore = s.Nodes[0].Config.OpenStore
					newcomer.Start()
					s.charge(15 * time.Second)
					cut := s.cut()
					if w.wantAt(cut); len(cut.Generations) == 3 {
						s.t.Fatal("the primary has not split")
					}
					s.killPrimary()
					newcomer.Kill()
					w.promote(isDown)
					w.wantFees(s.sent)
				})
			})
		}
	}
}
