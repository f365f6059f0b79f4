package erasure_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func TestErasedDataIsInNoAnswer(t *testing.T) {
	for name, erase := range map[string]func(*registry){
		"by the route": func(r *registry) { r.erase("gdpr") },
		"by a handler": func(r *registry) { r.tell("last", tell{Confide: true, Call: true, Erase: true, Note: secret("body")}) },
		"by a client":  func(r *registry) { r.Must(client.Erase(r.t.Context(), r.Client, "", actor.Key[person]("ann"))) },
	} {
		for _, header := range []http.Header{nil, {api.HeaderProducer: {"7-1"}}} {
			t.Run(strings.TrimSpace(name+" "+header.Get(api.HeaderProducer)), func(t *testing.T) {
				inRegistry(t, func(r *registry) {
					r.header = header
					r.confide()
					if found := r.secretsInAnswers(); len(found) < 8 {
						r.t.Fatalf("before the erasure, the answers show only %q", found)
					}
					erase(r)
					if found := r.secretsInAnswers(); !slices.Equal(found, []string{"request"}) { // of the pending call
						r.t.Errorf("the answers show %q", found)
					}
					r.closed.Store(false)
					time.Sleep(3 * time.Minute)
					if found := r.secretsInAnswers(); len(found) > 0 {
						r.t.Errorf("once the calls have ended, the answers show %q", found)
					}
					history := r.want(http.StatusOK, http.MethodGet, ann+"/history", "", nil)
					if calls := r.Nodes[0].Calls().Calls; len(calls) > 0 || strings.Count(history, `"behind"`) != 1 {
						r.t.Errorf("the calls must end, and the mail behind the parked piece arrive: %v, %s", calls, history)
					}
				})
			})
		}
	}
}

func TestErasedDataLeavesEveryFile(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.confide()
		for _, n := range r.Nodes { // so that the rows are in the store's files too
			r.Must(n.Stop())
			n.Start()
			time.Sleep(5 * time.Second)
			if found := r.secretsInFiles(n, memcluster.Data, map[string]string{}); len(found) != len(places)-1 { // no receipt has come
				r.t.Fatalf("before the erasure, the search finds only %v", found)
			}
		}
		r.erase("gdpr")
		r.Nodes[1].PowerOff()
		r.Nodes[1].Start()
		time.Sleep(2 * time.Minute) // the first purge after a start, which the pending call outlasts
		r.closed.Store(false)
		time.Sleep(disk.PurgeEvery + 2*time.Minute)
		for _, n := range r.Nodes {
			if found := r.secretsInFiles(n, memcluster.Data, map[string]string{}); len(found) > 0 {
				r.t.Errorf("%s still has %v", n.Config.Name, found)
			}
		}
		r.wantState(6, person{})
	})
}

func TestRepeatedErasureSparesLaterTurns(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.tell("1", tell{Name: "Ann"})
		r.erase("gdpr")
		r.tell("2", tell{Name: "Anne"})
		for _, n := range r.Nodes {
			n.Kill()
			n.Start()
		}
		time.Sleep(10 * time.Second)
		r.erase("gdpr")
		r.Must(client.Erase(r.t.Context(), r.Client, "gdpr", actor.Key[person]("ann")))
		if again := r.tell("1", tell{Name: "Ann"}); !strings.Contains(again, `"duplicate":true`) || !strings.Contains(again, `"erased":true,"reply":null`) {
			r.t.Errorf("an erased message is answered with %s", again)
		}
		if _, err := client.Ask(r.t.Context(), r.Client, "1", actor.Key[person]("ann"), tell{Name: "Ann"}); err != client.ErrErased {
			r.t.Errorf("a question whose reply is erased gets %v", err)
		}
		var repeats sync.WaitGroup // enough to share a batch
		for range 20 {
			repeats.Go(func() {
				if ack, err := r.Client.Send(r.t.Context(), client.Message{Type: "person", Key: "ann", Name: "tell", ID: "1", Body: []byte(`{"name":"Ann"}`)}); !ack.Erased || !ack.Duplicate {
					r.t.Errorf("a repeat gets %+v, %v", ack, err)
				}
			})
		}
		repeats.Wait()
		r.want(http.StatusConflict, http.MethodDelete, ann, "2", nil)
		r.want(http.StatusConflict, http.MethodPost, ann+"/tell", "gdpr", tell{})
		r.wantState(3, person{Name: "Anne"})
		r.erase("another")
		r.wantState(4, person{})
	})
}

func TestErasureFencesItsProducersEarlierEpochs(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.header = http.Header{api.HeaderProducer: {"7-2"}}
		r.erase("gdpr")
		r.header.Set(api.HeaderProducer, "7-1")
		r.want(http.StatusConflict, http.MethodPost, ann+"/tell", "late", tell{Name: "Ann"})
		r.want(http.StatusConflict, http.MethodDelete, ann, "late", nil)
		r.wantState(1, person{})
	})
}

func TestPendingCallIsMadeAndItsSequelSkipped(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.closed.Store(true)
		r.tell("1", tell{Call: true})
		r.erase("gdpr")
		r.tell("2", tell{Name: "Anne"})
		r.closed.Store(false)
		time.Sleep(time.Minute)
		var requests []any
		r.filed.Range(func(_, request any) bool { requests = append(requests, request); return true })
		if len(requests) != 1 || requests[0] != secret("request") {
			r.t.Errorf("the office has %v", requests)
		}
		r.wantState(4, person{Name: "Anne"})
		turns := get[api.History](r, ann+"/history").Turns
		if last := turns[3]; turns[2].Erased || last.Erases || last.Outcome != "skipped" || last.From != "service/office" || last.Result.Outcome != "replied" {
			r.t.Errorf("the history is %+v", turns)
		}
	})
}

func TestErasureIsARecordInTheFeed(t *testing.T) {
	inRegistry(t, func(r *registry) {
		var page struct {
			Cursor string
			Turns  []api.FeedTurn
		}
		next := func() {
			request := map[string]any{"types": []string{"person"}, "states": true, "cursor": page.Cursor, "wait_ms": 1000}
			page.Turns = nil
			r.Must(json.Unmarshal([]byte(r.want(http.StatusOK, http.MethodPost, "/v1/feed", "", request)), &page))
		}
		r.tell("1", tell{Name: "Ann"})
		next()
		r.erase("gdpr")
		if next(); len(page.Turns) != 1 || !page.Turns[0].Erases || page.Turns[0].Position != 2 || !page.Turns[0].Ended {
			r.t.Errorf("a reader that had the first turn goes on with %+v", page.Turns)
		}
	})
}

func TestBadErasuresEraseNothing(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.tell("1", tell{Name: "Ann"})
		r.want(http.StatusUnprocessableEntity, http.MethodPost, ann+"/tell", "2", tell{Erase: true, Refuse: true})
		r.want(http.StatusBadRequest, http.MethodDelete, ann, "", nil) // whose retry would erase later turns
		r.want(http.StatusBadRequest, http.MethodDelete, ann+"?e", "gdpr", nil)
		r.want(http.StatusBadRequest, http.MethodDelete, ann, strings.Repeat("x", 200), nil)
		r.want(http.StatusBadRequest, http.MethodPost, ann+"/$erase", "3", tell{Name: "only the name"})
		r.want(http.StatusNotFound, http.MethodDelete, "/v1/actors/parson/ann", "gdpr", nil)
		for _, path := range []string{"/v1/actors/person", ann + "/", ann + "/history", ann + "/collections/notes"} {
			r.want(http.StatusMethodNotAllowed, http.MethodDelete, path, "", nil)
		}
		r.wantState(2, person{Name: "Ann"})
	})
}

func TestActorWithMoreTimersThanATurnCanCancelIsErased(t *testing.T) {
	inRegistry(t, func(r *registry) {
		for i := range 5 {
			r.tell(fmt.Sprint(i), tell{Name: "Ann", Timers: 10_200, Note: fmt.Sprint(i)})
		}
		r.want(http.StatusServiceUnavailable, http.MethodDelete, ann, "gdpr", nil)
		r.wantState(5, person{Name: "Ann"})
		r.erase("gdpr")
		if pending := r.want(http.StatusOK, http.MethodGet, ann+"/pending", "", nil); strings.Contains(pending, "xxx") {
			r.t.Errorf("timers are left: %.200s", pending)
		}
		r.wantState(6, person{})
	})
}

func TestErasureInDoubtForLongerThanTheRetentionIsStillKnown(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.erase("gdpr")
		r.tell("1", tell{Name: "Ann"})
		r.doubt = 30 * 24 * time.Hour
		r.erase("gdpr")
		r.wantState(2, person{Name: "Ann"})
	})
}

func TestRestoreShowsNothingThatWasErasedBeforeItsBackup(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.confide()
		r.closed.Store(false)
		time.Sleep(time.Minute)
		r.erase("gdpr")
		r.replaceByBackup()
		time.Sleep(10 * time.Second)
		if found := r.secretsInAnswers(); len(found) > 0 {
			r.t.Errorf("the answers show %q", found)
		}
	})
}

func TestFailureThatCameTooLateIsNotToldAfterAnErasure(t *testing.T) {
	inRegistry(t, func(r *registry) {
		r.tell("1", tell{Confide: true})
		blurt := tell{Blurt: 500 * time.Millisecond}
		r.header = http.Header{api.HeaderTimeout: {"300"}}
		r.want(http.StatusServiceUnavailable, http.MethodPost, ann+"/tell", "2", blurt)
		r.header = nil
		r.erase("3")
		if found := secretsIn(r.want(http.StatusInternalServerError, http.MethodPost, ann+"/tell", "2", blurt)); len(found) > 0 {
			r.t.Errorf("the retry shows %q", found)
		}
	})
}

func TestErasureEndsAParkedSequel(t *testing.T) {
	for name, erase := range map[string]func(*registry){
		"by the route": func(r *registry) { r.erase("gdpr") },
		"by a handler": func(r *registry) { r.tell("last", tell{Erase: true}) },
		"by the sequel itself": func(r *registry) {
			r.want(http.StatusOK, http.MethodPost, "/v1/parked/retry", "", map[string]string{"actor": "person/ann", "id": get[api.StuckList](r, "/v1/parked").Messages[0].ID})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inRegistry(t, func(r *registry) {
				r.tell("1", tell{JamsUntil: time.Now().Add(time.Minute)})
				if time.Sleep(time.Minute); len(get[api.StuckList](r, "/v1/parked").Messages) != 1 {
					r.t.Fatal("the sequel is not parked")
				}
				erase(r)
				if time.Sleep(time.Second); len(get[api.Pending](r, ann+"/pending").Timers) > 0 {
					r.t.Error("the sequel, which has the service's answer, is still pending")
				}
			})
		})
	}
}
