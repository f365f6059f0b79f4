package stage

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// shortRetention repeats every message about when its turn is due to expire. Since
// no whole journal is left, each is worth a cent and the totals are checked.
func shortRetention(s *stage) {
	counted, account := shipments[:12], "account/acme"
	s.found()
	s.readable, s.stray = shipmentOrAccount, func() message { return s.shipmentEvent(pick(shipments[12:]), accounts[:1]) }
	s.loop(12, 0.05, func() {
		shipment := pick(counted)
		m := pick([]message{
			s.compose(shipment, "payment", object{"cents": 1}),
			s.compose(shipment, "customs_fee", object{"account": keyOf(account), "cents": 1}),
			s.compose(shipment, "carrier_event", object{"code": "seen"}),
		})
		s.insist(m, s.anyNode)
		s.clients.Go(func() {
			sleep(pick([]float64{s.plan.retention.Seconds() - 1.5*rand.Float64(), 25 * rand.Float64()}))
			s.send(s.anyNode(), m, 1000)
		})
	})
	s.spray(0.2, func() { s.record.Add(s.page(s.anyNode(), pick(counted), 1, 1000)) })
	sleep(18)
	s.deal("restart", "kill", "stop3", "kill-all", "old", "empty", "term", "cut")
	s.stopping.Store(true)
	s.clients.Wait()
	sleep(2)
	for _, actor := range append(slices.Clone(counted), account) {
		s.record.Add(s.look(record.Total, s.anyNode(), actor, "", 5000))
	}
	late, _ := s.stream(s.anyNode(), counted[0], 0, new(atomic.Bool))
	s.expect("retention", "a watch from a turn that has expired", http.StatusGone, late.Status)
}
