//go:build openbugs

package archive_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The old place is out of reach at `archive stop`, and back by the recovery.
func TestBugAnUntoldPlaceGivesALease(t *testing.T) {
	old := new(membucket.Bucket)
	tell(t, func(n *memcluster.Node) {
		open := n.Config.OpenStore
		n.Config.OpenStore = func(place string) (objects.Store, error) {
			if place == "/old" {
				return old.Remote(nil), nil
			}
			return open(place)
		}
	}, func(s *story) {
		s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/start", "", `{"place": "/old"}`)
		var w *story
		s.recoverWithout(func() {
			old.Set(membucket.Weather{Silent: true})
			s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/stop", "", "{}")
			s.start()
			s.cut()
			w = s.foundStandby(1, 0, nil)
			time.Sleep(10 * time.Second)
			old.Set(membucket.Weather{})
		})
		time.Sleep(4 * time.Minute)
		w.promote(awaitPrimary)
		if status, _ := s.ask(http.MethodPost, "/v1/actors/shipment/0/customs_fee", "late", `{"account": "a", "cents": 1}`); status == http.StatusOK {
			s.t.Error("the old primary serves beside its successor")
		}
	})
}
