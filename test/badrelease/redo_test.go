package badrelease_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
)

func buildOf(build uint32) string { return fmt.Sprintf("%08x", build) }

func (f *fleet) search(q api.TurnSearch) (turns []api.FoundTurn) {
	f.t.Helper()
	for first, after := true, ""; first || after != ""; first = false {
		page := get[api.FoundTurns](f, "/v1/turns?"+q.Query(after).Encode())
		turns, after = append(turns, page.Turns...), page.Next
	}
	return turns
}

func (f *fleet) refusedBy(build uint32, actorType string) []api.FoundTurn {
	f.t.Helper()
	return f.search(api.TurnSearch{Type: actorType, TurnFilter: api.TurnFilter{Build: buildOf(build), Outcome: api.Refused}})
}

func orderFor(t api.FoundTurn) api.Redo {
	return api.Redo{Actor: t.Type + "/" + t.Key, Position: t.Position, Token: t.Token}
}

func (f *fleet) wantRedo(t api.FoundTurn, status int) (answer api.Redone) {
	f.t.Helper()
	got, body := f.post("/v1/redo", "", orderFor(t))
	if got != status {
		f.t.Fatalf("the redo of %+v got %d, and not %d: %s", t, got, status, body)
	} else if got == http.StatusOK {
		f.Must(json.Unmarshal([]byte(body), &answer))
	}
	return answer
}

func (f *fleet) wantBooks(scans, cents int) {
	f.t.Helper()
	time.Sleep(5 * time.Second)
	var gotScans, gotCents int
	for i := range 10 {
		gotScans += get[struct{ State crate }](f, fmt.Sprint("/v1/actors/crate/c", i)).State.Scans
		gotCents += get[struct{ State wallet }](f, fmt.Sprint("/v1/actors/wallet/c", i)).State.Cents
	}
	if gotScans != scans || gotCents != cents {
		f.t.Fatalf("the books have %d scans and %d cents, and not %d and %d", gotScans, gotCents, scans, cents)
	}
}

func TestRedoAppliesRefusedMessagesAndMailOnce(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.scan(3, scan{Code: "JUNK"})
		f.deploy(bad)
		f.scan(20, scan{Code: "LOAD", Cents: 1})
		f.scan(15, scan{Code: "GATE", Cents: 100})
		scans, charges := f.refusedBy(bad, "crate"), f.refusedBy(bad, "wallet")
		if len(scans) != 20 || len(charges) != 15 {
			t.Fatalf("the search finds %d scans and %d charges", len(scans), len(charges))
		}
		f.wantRedo(scans[0], http.StatusUnprocessableEntity) // too early, which spends nothing
		f.wantRedo(charges[0], http.StatusUnprocessableEntity)
		f.wantBooks(15, 0)

		f.deploy(fixed)
		for _, turn := range append(scans, charges...) {
			first := f.wantRedo(turn, http.StatusOK)
			if again := f.wantRedo(turn, http.StatusOK); first.Duplicate || !again.Duplicate || again.Position != first.Position {
				t.Fatalf("the redo got %+v, and its repeat %+v", first, again)
			}
		}
		f.wantBooks(35, 1520)
		if status, _ := f.post("/v1/actors/crate/c4/scan", "e4", scan{Code: "LOAD", Cents: 1}); status != http.StatusUnprocessableEntity {
			t.Errorf("a refused id now gets %d", status)
		}
		redos := f.search(api.TurnSearch{Type: "crate", TurnFilter: api.TurnFilter{Build: buildOf(fixed)}})
		if len(redos) != 20 || redos[0].RedoOf == 0 || !strings.HasPrefix(redos[0].ID, "redo:e") {
			t.Errorf("the fixed build has taken %+v", redos)
		}
		f.wantRedo(redos[0], http.StatusConflict)
		f.wantRedo(f.refusedBy(good, "crate")[0], http.StatusUnprocessableEntity)
	})
}

func TestRedoIsOnceThroughRacesAndKills(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.deploy(bad)
		f.scan(60, scan{Code: "LOAD", Cents: 1})
		f.scan(60, scan{Code: "GATE", Cents: 100})
		f.deploy(fixed)
		refused := append(f.refusedBy(bad, "crate"), f.refusedBy(bad, "wallet")...)
		var operators sync.WaitGroup
		for range 3 {
			operators.Go(func() {
				for _, turn := range refused {
					for status := 0; status != http.StatusOK; time.Sleep(100 * time.Millisecond) {
						status, _ = f.post("/v1/redo", "", orderFor(turn))
					}
				}
			})
		}
		for _, n := range []int{1, 2, 1} {
			time.Sleep(2 * time.Second)
			f.Nodes[n].Kill()
			time.Sleep(2 * time.Second)
			f.Nodes[n].Start()
		}
		operators.Wait()
		f.wantBooks(120, 6060)
	})
}

func TestRedoThatFindsNoWorkerIsToBeRepeated(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.deploy(bad)
		f.scan(1, scan{Code: "LOAD"})
		f.deploy(fixed)
		handler := f.Nodes[0].Config.Types["crate"].Handlers["scan"] // which all nodes share
		run := handler.Run
		handler.Run = func(app.Input) (app.Output, error) { return app.Output{}, app.ErrNoWorker }
		refused := f.refusedBy(bad, "crate")[0]
		f.wantRedo(refused, http.StatusServiceUnavailable)
		handler.Run = run
		f.wantRedo(refused, http.StatusOK)
	})
}

func TestRedoGuessesNothing(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.deploy(bad)
		f.scan(1, scan{Code: "LOAD"})
		f.scan(1, scan{Code: "GATE", Cents: 5})
		f.deploy(fixed)
		refused := append(f.refusedBy(bad, "crate"), f.refusedBy(bad, "wallet")...)
		for _, turn := range refused {
			other := turn
			other.Token++ // as after a restore
			f.wantRedo(other, http.StatusNotFound)
			other.Position += 100
			f.wantRedo(other, http.StatusNotFound)

			request, _ := http.NewRequest(http.MethodDelete, f.Nodes[0].URL+"/v1/actors/"+orderFor(turn).Actor, nil)
			request.Header.Set(api.HeaderID, "erase")
			response, err := f.HTTP.Do(request)
			f.Must(err)
			f.Must(response.Body.Close())
			f.wantRedo(turn, http.StatusConflict)
			if listed := f.refusedBy(bad, turn.Type); len(listed) != 1 || !strings.Contains(listed[0].NoRedo, "erased") {
				t.Errorf("after the erasure the search has %+v", listed)
			}
		}
		f.wantBooks(1, 0)
		for _, query := range []string{"type=crate&biuld=0bad0bad", "type=crate&build=bad", "type=crate&outcome=lost", "type=crate&since_ms=x",
			"type=crate&build=%BAD%", "type=crate&build=0badc0de;outcome=refused"} {
			if status, body := f.Nodes[0].Get("/v1/turns?" + query); status != http.StatusBadRequest {
				t.Errorf("%s got %d: %s", query, status, body)
			}
		}
	})
}

func TestSearchHasEachTurnOnceAndInOrderAcrossPagesAndEras(t *testing.T) {
	inFleetWith(t, journal.Version, `"shards": 3, "retention_ms": 700000`, func(f *fleet) {
		for range 3 {
			f.scan(1500, scan{Code: "GATE"})
			time.Sleep(100 * time.Second)
		}
		last := map[string]uint64{}
		turns := f.search(api.TurnSearch{Type: "crate"})
		for _, turn := range turns {
			if last[turn.Key]++; uint64(turn.Position) != last[turn.Key] {
				t.Fatalf("%s has position %d in place of %d", turn.Key, turn.Position, last[turn.Key])
			}
		}
		middle := api.TurnFilter{SinceMs: turns[150].TimeMs - 20_000, UntilMs: turns[150].TimeMs + 70_000}
		if some := f.search(api.TurnSearch{Type: "crate", TurnFilter: middle}); len(turns) != 4500 || len(some) != 1500 {
			t.Errorf("the searches have %d and %d turns", len(turns), len(some))
		}
	})
}

func TestTurnsRecordNoBuildBeforeTheVersionHasRisen(t *testing.T) {
	inFleetWith(t, journal.Baseline, `"shards": 3`, func(f *fleet) {
		f.scan(1, scan{Code: "JUNK"})
		turn := get[api.History](f, "/v1/actors/crate/c1/history").Turns[0]
		if turn.Build != "" {
			t.Errorf("the turn is %+v", turn)
		}
		f.wantRedo(api.FoundTurn{Type: "crate", Key: "c1", Turn: turn}, http.StatusConflict)
	})
}

// A seek may pass all the deleted rows of an era, so a search must not make one for each empty slice.
func TestSearchOfASmallHistoryTakesOnePageForEachShard(t *testing.T) {
	inFleetWith(t, journal.Version, `"shards": 3, "retention_ms": 70000`, func(f *fleet) {
		for range 10 {
			f.scan(10, scan{Code: "GATE"})
			time.Sleep(10 * time.Second)
		}
		pages, turns := 0, 0
		for after := ""; pages == 0 || after != ""; pages++ {
			page := get[api.FoundTurns](f, "/v1/turns?"+api.TurnSearch{Type: "crate"}.Query(after).Encode())
			turns, after = turns+len(page.Turns), page.Next
		}
		if pages > 3 || turns < 60 || turns == 100 {
			t.Errorf("%d pages have %d turns", pages, turns)
		}
	})
}
