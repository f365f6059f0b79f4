package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// An archive that was stopped has cuts, but makes no more until each shard has a new base.
func TestArchiveStartTakesNoEarlierCutForItsFirst(t *testing.T) {
	for ageMs, want := range map[int64]string{0: "It has a cut", 30_000: "no new cut yet: bases are due"} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			report := &api.ArchiveReport{HasCut: true, CutAgeMs: ageMs, Trouble: "bases are due"}
			report.CutEveryMs = 60_000
			_ = json.NewEncoder(w).Encode(api.Vitals{Reports: map[string]*api.Report{"n1": {Archive: report}}})
		}))
		expect(t, "archive start s3://west/parcelwise --wait 2s --url "+node.URL, exitOK, want)
		node.Close()
	}
}
