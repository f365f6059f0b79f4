//go:build openbugs

package archive_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

// cutBeforeAnErasure leaves an erasure in the archive, after the cut that it returns, and kills the primary.
func (s *story) cutBeforeAnErasure() *archive.Record {
	s.t.Helper()
	s.send("shipment/ann", "carrier_event", `{"code": "elm-street"}`)
	before := s.cut()
	time.Sleep(2 * time.Second)
	s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/shipment/ann", "erase", "")
	s.cut()
	s.killPrimary()
	if erased := must.Get(s.erasedAfter(before)); erased != 1 {
		s.t.Fatalf("the archive has %d erasures after the cut", erased)
	}
	return before
}

func (s *story) wantStillErased() {
	s.t.Helper()
	if _, history := s.ask(http.MethodGet, "/v1/actors/shipment/ann/history", "", ""); strings.Contains(history,
		"elm-street") {
		s.t.Errorf("an actor that the archive saw erased is served: %s", history)
	}
}

// Only the commands `promote --at` and `restore --at` look for later erasures.
func TestBugPromotionByTheAPIUndoesNoErasure(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		w := s.standby(3, 0, nil)
		if status, _ := w.ask(http.MethodPost, promotePath, "", at(s.cutBeforeAnErasure())); status == http.StatusOK {
			w.wantReady()
			w.wantStillErased()
		}
	})
}

func TestBugRestoreOfAnExtractedCutUndoesNoErasure(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		var extracted membucket.Bucket
		must.Get(membucket.Extract(s.t.Context(), s.archive, s.cutBeforeAnErasure(), &extracted))
		s.RestoreHeld(&extracted)
		s.wantStillErased()
	})
}
