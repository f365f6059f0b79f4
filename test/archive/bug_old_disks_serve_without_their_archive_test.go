//go:build openbugs

package archive_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/membucket"
)

func TestBugOldDisksWaitForTheirArchive(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start()
		s.charge(3 * time.Second)
		time.Sleep(5 * time.Second)
		copies := s.copyDisks()
		s.send("shipment/late", "customs_fee", `{"account": "a", "cents": 1}`)
		s.cut()
		s.killPrimary()
		s.bucket.Set(membucket.Weather{Silent: true})
		s.putBack(copies)
		time.Sleep(10 * time.Minute)
		if status, answer := s.ask(http.MethodPost, "/v1/actors/shipment/late/customs_fee", "next",
			`{"account": "a", "cents": 1}`); status == http.StatusOK {
			s.t.Errorf("disks that lack an archived turn acknowledge another in its place: %s", answer)
		}
	})
}
