package badrelease_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/must"
)

// sendTo sends a scan with headers, which are names and values in turn. It leaves out those that are empty.
func (f *fleet) sendTo(key, id string, m scan, headers ...string) (status int, ack api.Ack) {
	f.t.Helper()
	body := strings.NewReader(string(must.Get(json.Marshal(m))))
	request := must.Get(http.NewRequest(http.MethodPost, f.Nodes[0].URL+"/v1/actors/crate/"+key+"/scan", body))
	request.Header.Set(api.HeaderID, id)
	for i := 0; i < len(headers); i += 2 {
		if headers[i+1] != "" {
			request.Header.Set(headers[i], headers[i+1])
		}
	}
	response := must.Get(f.HTTP.Do(request))
	defer response.Body.Close()
	f.Must(json.NewDecoder(response.Body).Decode(&ack))
	return response.StatusCode, ack
}

func (f *fleet) wantSend(want int, key, id string, m scan, headers ...string) api.Ack {
	f.t.Helper()
	status, ack := f.sendTo(key, id, m, headers...)
	if status != want {
		f.t.Fatalf("%s of %s got %d, and not %d", id, key, status, want)
	}
	return ack
}

func (f *fleet) scansOf(key string) int {
	return get[struct{ State crate }](f, "/v1/actors/crate/"+key).State.Scans
}

func (f *fleet) backUp() backup.Store {
	store := must.Get(backup.OpenStore(f.t.TempDir()))
	must.Get(backup.Take(f.t.Context(), &backup.Cluster{URLs: []string{f.Nodes[0].URL}, HTTP: f.HTTP}, store, backup.Options{}))
	return store
}

func (f *fleet) restore(store backup.Store) {
	for _, n := range f.Nodes {
		n.PowerOff()
	}
	f.Restore(store)
}

func TestRefusedEventIsAppliedOnceByAnyTwoWaysBack(t *testing.T) {
	load := scan{Code: "LOAD"}
	redo := func(id string) func(*fleet, string) {
		return func(f *fleet, key string) {
			for _, turn := range f.refusedBy(bad, "crate") {
				if turn.Key == key && turn.ID == id {
					f.wantRedo(turn, http.StatusOK)
				}
			}
		}
	}
	second, third := api.RetryID("e"), api.RetryID(api.RetryID("e"))
	ways := map[string]func(f *fleet, key string){
		"redo":          redo("e"),
		"redo-of-retry": redo(second),
		"redo-of-other": redo("e/2"),
		"letter":        func(f *fleet, key string) { f.wantSend(200, key, third, load, api.HeaderRetries, "e") },
		"old-letter":    func(f *fleet, key string) { f.sendTo(key, third, load) }, // from a connector that names no first id
		"mended-letter": func(f *fleet, key string) { f.wantSend(200, key, "e/3", scan{Code: "OK"}, api.HeaderRetries, "e") },
	}
	inFleet(t, func(f *fleet) {
		var pairs [][2]string
		for first := range ways {
			for then := range ways {
				pairs = append(pairs, [2]string{first, then})
			}
		}
		f.deploy(bad)
		for _, pair := range pairs {
			key := pair[0] + "+" + pair[1]
			f.wantSend(422, key, "e", load)
			f.wantSend(422, key, second, load)
			f.wantSend(422, key, "e/2", load, api.HeaderRetries, "e")
		}
		f.deploy(fixed)
		for _, pair := range pairs {
			key := pair[0] + "+" + pair[1]
			ways[pair[0]](f, key)
			ways[pair[1]](f, key)
			if scans := f.scansOf(key); scans != 1 {
				t.Errorf("%s has counted %d times", key, scans)
			}
		}
	})
}

func TestRetryAndItsFirstIDAreOneEventAfterARestore(t *testing.T) {
	inFleet(t, func(f *fleet) {
		load := scan{Code: "LOAD"}
		applied := f.wantSend(200, "retry-first", "e/2", load, api.HeaderRetries, "e")
		if again := f.wantSend(200, "retry-first", "e", load); !again.Duplicate || again.Position != applied.Position {
			t.Errorf("the retry got %+v, and the first id %+v", applied, again)
		}
		f.wantSend(200, "id-first", "e", load)
		if again := f.wantSend(200, "id-first", "e/2", load, api.HeaderRetries, "e"); !again.Duplicate || again.Position != 1 {
			t.Errorf("the retry got %+v", again)
		}
		f.wantSend(200, "id-first", "e/2", load) // as its producer may repeat it
		f.wantSend(200, "id-first", "next", load, api.HeaderAfter, "e/2")
		f.wantSend(400, "id-first", "e/3", load, api.HeaderRetries, strings.Repeat("e", api.MaxIDBytes+1))
		if a, b := f.scansOf("retry-first"), f.scansOf("id-first"); a != 1 || b != 2 {
			t.Errorf("the actors have %d and %d scans", a, b)
		}
	})
}

func TestRetryWaitsUntilEveryHostHeedsIt(t *testing.T) {
	inFleetWith(t, api.RetriesVersion-1, `"shards": 3`, func(f *fleet) {
		f.wantSend(http.StatusServiceUnavailable, "c", "e/2", scan{}, api.HeaderRetries, "e")
	})
}

func TestRedoKeepsItsConditionAndDestroysNoLaterTurn(t *testing.T) {
	type step struct {
		scan
		ifState bool
	}
	var (
		gate, end            = step{scan: scan{Code: "GATE"}}, step{scan: scan{Code: "GATE", Ends: true}}
		load, loadIfState    = step{scan: scan{Code: "LOAD"}}, step{scan{Code: "LOAD"}, true}
		loadEnds, loadErases = step{scan: scan{Code: "LOAD", Ends: true}}, step{scan: scan{Code: "LOAD", Erases: true}}
		done, refused, waits = http.StatusOK, http.StatusUnprocessableEntity, http.StatusConflict
	)
	type story struct {
		steps []step
		redos []int // the status of each refusal's
		scans int
	}
	always := map[string]story{
		"erases-last":           {[]step{gate, loadErases}, []int{done}, 0},
		"erases-after-refusals": {[]step{load, load, loadErases}, []int{done, done, done}, 0},
		"erases-later-turns":    {[]step{loadErases, gate}, []int{waits}, 1},
		"erases-later-refusals": {[]step{loadErases, load}, []int{waits, done}, 1},
		"ends-last":             {[]step{gate, loadEnds}, []int{done}, 0},
		"ends-later-turns":      {[]step{gate, loadEnds, gate}, []int{waits}, 2},
		"has-state":             {[]step{gate, loadIfState}, []int{done}, 2},
		"never-had-state":       {[]step{load, load}, []int{done, done}, 2},
	}
	for version, stories := range map[uint32]map[string]story{
		api.RetriesVersion: {
			"has-ended":     {[]step{gate, loadIfState, end}, []int{refused}, 0},
			"may-come-back": {[]step{gate, load, end}, []int{done}, 1},
		},
		api.RedoVersion: {"condition-unknown": {[]step{gate, loadIfState, end}, []int{waits}, 0}},
	} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			inFleetWith(t, version, `"shards": 3`, func(f *fleet) {
				maps.Copy(stories, always)
				f.deploy(bad)
				for key, story := range stories {
					for i, s := range story.steps {
						f.sendTo(key, fmt.Sprint(i), s.scan, api.HeaderIfState, map[bool]string{true: "true"}[s.ifState])
					}
				}
				if version < api.GuardedRedoVersion {
					for _, turn := range f.refusedBy(bad, "crate") { // since a host may yet run a release that makes no check
						f.wantRedo(turn, waits)
					}
					for _, n := range f.Nodes {
						n.Config.ClusterVersion = api.GuardedRedoVersion
					}
				}
				f.deploy(fixed)
				refusals := map[string][]api.FoundTurn{}
				for _, turn := range f.refusedBy(bad, "crate") {
					refusals[turn.Key] = append(refusals[turn.Key], turn)
				}
				for key, story := range stories {
					for i, status := range story.redos {
						f.wantRedo(refusals[key][i], status)
					}
					if scans := f.scansOf(key); scans != story.scans {
						t.Errorf("%s has %d scans, and not %d", key, scans, story.scans)
					}
					if story.redos[0] != waits {
						continue
					}
					order := orderFor(refusals[key][0])
					order.Anyway = true
					if status, body := f.post("/v1/redo", "", order); status != http.StatusOK {
						t.Errorf("on the operator's word, %s got %s", key, body)
					}
				}
			})
		})
	}
}

// A sender keeps a log of all that it has sent, retries included, and sends that again after a restore.
func TestBooksBalanceAfterDrawnReleasesRepairsAndRestores(t *testing.T) {
	type sent struct {
		key, id, retries string
		scan
	}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inFleet(t, func(f *fleet) {
				r, store := rand.New(rand.NewPCG(seed, 0)), f.backUp()
				var log, refused []sent
				scans, cents := 0, 0
				send := func(s sent) {
					switch status, _ := f.sendTo(s.key, s.id, s.scan, api.HeaderRetries, s.retries); status {
					case http.StatusUnprocessableEntity:
						refused = append(refused, s)
					case http.StatusOK:
					default:
						t.Fatalf("%+v got %d", s, status)
					}
				}
				redo := func(share float64) {
					for _, actorType := range []string{"crate", "wallet"} {
						time.Sleep(2 * time.Second)
						for _, turn := range f.refusedBy(bad, actorType) {
							if r.Float64() < share {
								f.post("/v1/redo", "", orderFor(turn))
							}
						}
					}
				}
				f.deploy(bad)
				for range 120 {
					switch draw := r.IntN(40); {
					case draw < 14:
						scans++
						m := scan{Code: []string{"LOAD", "LOAD", "GATE"}[r.IntN(3)], Cents: 1 + r.IntN(1000)}
						log, cents = append(log, sent{fmt.Sprint("c", r.IntN(3)), fmt.Sprint("e", scans), "", m}), cents+m.Cents
						send(log[len(log)-1])
					case draw < 26 && len(refused) > 0:
						s := refused[r.IntN(len(refused))]
						s.retries, s.id = cmp.Or(s.retries, s.id), []string{api.RetryID(s.id), fmt.Sprint("again/", len(log))}[r.IntN(2)]
						log = append(log, s)
						send(s)
					case draw < 30 && len(log) > 0:
						send(log[r.IntN(len(log))])
					case draw < 33:
						redo(0.5)
					case draw < 37:
						f.deploy([]uint32{bad, fixed}[r.IntN(2)])
					case draw < 38:
						store = f.backUp()
					default:
						f.restore(store)
						for _, i := range r.Perm(len(log)) {
							send(log[i])
						}
					}
				}
				f.deploy(fixed)
				redo(1)
				f.wantBooks(scans, cents)
			})
		})
	}
}

// The mail of a lost turn is known again by its root and its scope, and its calls' keys are made of those.
func TestEventSendsTheSameMailWhicheverWayItIsApplied(t *testing.T) {
	load := scan{Code: "LOAD", Cents: 900, Pays: true}
	inFleet(t, func(f *fleet) {
		store := f.backUp()
		f.wantSend(200, "c", "e", load)
		for _, repair := range []func(){
			func() { f.wantRedo(f.refusedBy(bad, "crate")[0], http.StatusOK) },
			func() {
				f.wantSend(200, "c", "e/2", scan{Code: "MENDED", Cents: 900, Pays: true}, api.HeaderRetries, "e")
			},
		} {
			time.Sleep(2 * time.Second)
			first := f.Nodes[0].Calls().Calls
			f.restore(store)
			f.deploy(bad)
			f.wantSend(422, "c", "e", load)
			f.deploy(fixed)
			repair()
			time.Sleep(2 * time.Second)
			if again := f.Nodes[0].Calls().Calls; len(first) != 1 || len(again) != 1 || again[0].Key != first[0].Key {
				t.Errorf("the lost turn has led to %+v, and the repair to %+v", first, again)
			}
		}
	})
}
