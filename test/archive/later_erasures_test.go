package archive_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func (s *story) eraseAnn() {
	s.t.Helper()
	s.want(http.StatusNoContent, "", http.MethodDelete, "/v1/actors/shipment/ann", "erase", "")
	s.cut()
}

// hookedPins calls a function before it takes a promotion's pin, which is the last step before the seal.
type hookedPins struct {
	objects.Store
	hook *atomic.Pointer[func()]
}

func (h hookedPins) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, "pins/") {
		if hook := h.hook.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return h.Store.Put(ctx, name, data)
}

func TestNoPromotionUndoesAnErasureUnasked(t *testing.T) {
	for _, when := range []string{"before the request", "after the caller has looked", "just before the seal"} {
		t.Run(when, func(t *testing.T) {
			tell(t, nil, func(s *story) {
				s.start()
				var hook atomic.Pointer[func()]
				w := s.standby(1, 0, func(n *memcluster.Node) {
					open := n.Config.OpenStore
					n.Config.OpenStore = func(place string) (objects.Store, error) {
						store, err := open(place)
						return hookedPins{store, &hook}, err
					}
				})
				s.send("shipment/ann", "carrier_event", `{"code": "elm-street"}`)
				order := fmt.Sprintf(`{"await_primary": true, "at_ms": %d`, s.cut().Cut.Until.UnixMilli())
				time.Sleep(2 * time.Second)
				switch when {
				case "after the caller has looked":
					order += fmt.Sprintf(`, "no_erasure_through": %d`, s.cut().Number)
					fallthrough
				case "before the request":
					s.eraseAnn()
				default:
					hook.Store(new(s.eraseAnn))
				}
				w.wantRefusal("shipment/ann", order+"}")
				w.wantRefusal("shipment/ann", order+"}")
				w.promote(order + `, "ignore_later_erasures": true}`)
				w.want(http.StatusOK, "elm-street", http.MethodGet, "/v1/actors/shipment/ann/history", "", "")
			})
		})
	}
}

func TestASearchForErasuresOutlastsARequest(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.start(`"cut_every_ms": 100`)
		w := s.standby(1, 0, nil)
		order := fmt.Sprintf(`{"primary_is_down": true, "at_ms": %d}`, s.cut().Cut.Until.UnixMilli())
		time.Sleep(2 * time.Minute)
		s.eraseAnn()
		s.killPrimary()
		time.Sleep(10 * time.Second)
		w.bucket.Set(membucket.Weather{Delay: 200 * time.Millisecond, Rand: rand.New(rand.NewPCG(1, 2))})
		w.want(http.StatusServiceUnavailable, "the search for erasures", http.MethodPost, promotePath, "", order)
		for range 30 {
			if status, _ := w.ask(http.MethodPost, promotePath, "", order); status != http.StatusServiceUnavailable {
				break
			}
		}
		w.wantRefusal("shipment/ann", order)
	})
}
