package badrelease_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values/gate"
	"github.com/keelhaul/keelhaul/test/must"
)

// The later builds of a crate note its codes.
type (
	markedCrate struct {
		Scans int
		Codes []string `json:"codes,omitempty" store:",carry"`
	}
	unmarkedCrate struct {
		Scans int
		Codes []string `json:"codes,omitempty"`
	}
	markedScan   scan
	unmarkedScan scan
)

func (m markedScan) Apply(t *actor.Turn[markedCrate]) error {
	t.State.Scans, t.State.Codes = t.State.Scans+1, append(t.State.Codes, m.Code)
	return nil
}

func (unmarkedScan) Apply(*actor.Turn[unmarkedCrate]) error { return nil }

var (
	markedTypes   = []actor.Definition{actor.Define("crate", actor.On[markedScan]("scan")).WithFeed(), types[1]}
	unmarkedTypes = []actor.Definition{actor.Define("crate", actor.On[unmarkedScan]("scan")).WithFeed(), types[1]}
)

func TestRollbackServesActorsAndKeepsTheirMarkedField(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.scan(10, scan{Code: "BOOK"})
		f.deployTypes(fixed, markedTypes)
		f.scan(10, scan{Code: "GATE"})
		f.deploy(good)
		f.scan(10, scan{Code: "LOAD"})
		f.Nodes[1].Kill()
		f.Nodes[1].Start()
		f.scan(10, scan{Code: "LOAD"})
		f.wantBooks(40, 0)
		time.Sleep(time.Minute)
		for _, found := range get[api.Vitals](f, "/v1/cluster/vitals").Findings {
			if found.Severity != api.Note {
				t.Errorf("after the rollback, doctor says %+v", found)
			}
		}
		f.deployTypes(fixed, markedTypes)
		f.scan(10, scan{Code: "SAIL"})
		if status, body := f.Nodes[0].Get("/v1/actors/crate/c3"); status != http.StatusOK ||
			!strings.Contains(body, `{"Scans":5,"codes":["GATE","SAIL"]}`) {
			t.Errorf("the crate is %s", body)
		}
	})
}

func TestSchemaCheckSaysWhatWouldStopARollback(t *testing.T) {
	releaseOf := func(types []actor.Definition) gate.Release {
		return gate.ReleaseOf(must.Get(actor.Registry(types...)), nil, "v1")
	}
	record := gate.Record{Swept: true}.With(releaseOf(types))
	if stops := record.Rollback(releaseOf(markedTypes)); len(stops) != 0 {
		t.Errorf("a marked field stops it: %v", stops)
	}
	stops := record.Rollback(releaseOf(unmarkedTypes))
	if len(stops) != 1 || !strings.Contains(stops[0].Detail, `"codes" is set`) || !strings.Contains(stops[0].Detail, `store:",carry"`) {
		t.Errorf("of an unmarked field it says %v", stops)
	}

	// The bad build has been rolled back, and the mended one has its field.
	mended, rolledBack := releaseOf(unmarkedTypes), record.With(releaseOf(unmarkedTypes))
	for running, want := range map[*[]actor.Definition]int{&types: 1, &unmarkedTypes: 0} {
		rolledBack.Running = nil
		for _, e := range releaseOf(*running) {
			rolledBack.Running = append(rolledBack.Running, e.Name())
		}
		if stops := rolledBack.Rollback(mended); len(stops) != want {
			t.Errorf("after a rollback it says %v, and should name %d fields", stops, want)
		}
	}

	record = record.With(releaseOf(markedTypes))
	if verdict := record.Judge(releaseOf(types)); len(verdict.Warnings)+len(verdict.Refusals) > 0 || record.Suspects(releaseOf(types)) {
		t.Errorf("the rollback gets %+v", verdict)
	}
	if record.JudgeAsNew(releaseOf(types)).Err("") == nil {
		t.Error("a new release may remove a marked field without a word")
	}
}
