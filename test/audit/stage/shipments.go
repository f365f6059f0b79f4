package stage

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// The keys include those that a careless encoding would confuse or lose.
var (
	shipments = append(ofType("shipment", "a/b", "a%2Fb", "a", "A", "a\x00", "a\x00b", ".", "..", " ", "?x=1#y", `<&>"\`, "é", "e\u0301", "船🚢",
		"history", "a/history", "+", "\n", "\u2028", "\ufffd", strings.Repeat("k", 256), strings.Repeat("k", 255)), numbered("shipment/s", 42)...)
	accounts = ofType("account", "a", "a/b", "..", "船", "a\x00", strings.Repeat("k", 256), "acme", "zeta")
)

func ofType(actorType string, keys ...string) (actors []string) {
	for _, key := range keys {
		actors = append(actors, actorType+"/"+key)
	}
	return actors
}

type object = map[string]any

// shipmentEvent draws a message. A few have cents that will be refused.
func (s *stage) shipmentEvent(shipment string, payers []string) message {
	m := s.compose(shipment, "", nil)
	cents, timer := rand.N(1000)-60, pick([]string{"t0", "t1", "é/\x00", m.id, m.id})
	var body object
	switch r := rand.N(100); {
	case r < 25:
		m.name, body = "carrier_event", object{"code": hush + m.id, "note": "<n>"}
	case r < 60:
		m.name, body = "customs_fee", object{"account": keyOf(pick(payers)), "cents": cents, "note": hush}
	case r < 75:
		m.name, body = "payment", object{"cents": cents}
	case r < 94:
		m.name, body = "set_deadline", object{"name": timer, "due_ms": time.Now().UnixMilli() + rand.Int64N(10000) - 500}
	default:
		m.name, body = "cancel_deadline", object{"name": timer}
	}
	m.body = record.Text(body)
	return m
}

// chain draws a few messages that each come after the one before, and returns them last first.
func (s *stage) chain(shipment string) (links []message) {
	for i := range 1 + rand.N(5) {
		m := s.shipmentEvent(shipment, accounts)
		if i > 0 {
			m.after = links[i-1].id
		}
		links = append(links, m)
	}
	slices.Reverse(links)
	return links
}

func shipmentOrAccount() string {
	if chance(20) {
		return pick(accounts)
	}
	return pick(shipments)
}

// startShipments starts Parcelwise's clients, and the readers.
func (s *stage) startShipments() {
	s.track(slices.Concat(shipments, accounts)...)
	s.readable, s.stray = shipmentOrAccount, func() message { return s.shipmentEvent(pick(shipments), accounts) }
	s.loop(12, 0.25, s.sendChain)
	s.loop(3, 0.5, s.sendBatch)
	s.spray(0.05, func() { s.send(s.anyNode(), s.stray(), pick([]int64{1, 3, 10, 300, 5000})) })
	s.spray(0.3, func() {
		orphan := s.stray()
		orphan.after = "never-sent"
		s.send(s.anyNode(), orphan, 700)
	})
	s.spray(0.05, s.sendAgain)
	s.loop(2, 0.3, func() { s.insist(s.compose(pick(accounts), "settle", object{}), s.anyNode) })
	s.probe(shipments, "payment", object{"cents": 1})
	s.startReaders()
}

// sendChain sends each link through its own node, and races some with a twin.
func (s *stage) sendChain() {
	var links sync.WaitGroup
	for _, m := range s.chain(shipments[rand.N(1+rand.N(len(shipments)))]) {
		links.Go(func() { s.insist(m, s.anyNode) })
		if chance(25) {
			s.clients.Go(func() { s.send(s.anyNode(), m, 5000) })
		}
		sleep(0.002)
	}
	links.Wait()
}

// sendBatch sends chains in a shuffled batch, with twins inside.
func (s *stage) sendBatch() {
	var open []message
	for range 5 {
		open = append(open, s.chain(pick(shipments))...)
	}
	open = append(open, pick(open), pick(open))
	for ; len(open) > 0 && !s.hopeless.Load(); sleep(0.1) {
		rand.Shuffle(len(open), func(i, j int) { open[i], open[j] = open[j], open[i] })
		var again []message
		for i, e := range s.batch(s.anyNode(), open, 1000) {
			if !e.Settled() || chance(5) {
				again = append(again, open[i])
			}
		}
		open = again
	}
}

// sendAgain repeats an old message, steals its id, or takes its id to another actor.
func (s *stage) sendAgain() {
	m, ok := s.oldMessage()
	switch {
	case !ok:
		return
	case !strings.HasPrefix(m.actor, "shipment/"):
	case chance(20):
		m.name, m.body = "payment", `{"cents":987654}`
	case chance(20):
		m.actor = pick(shipments)
	}
	s.send(s.anyNode(), m, 2000)
}

// collectDebts settles each account until it owes nothing.
func (s *stage) collectDebts() {
	for _, account := range accounts {
		for range 15 {
			if e := s.look(record.Read, s.anyNode(), account, "", 2000); e.OK() && e.State.SettledCents >= e.State.ChargedCents {
				break
			}
			s.insist(s.compose(account, "settle", object{}), s.anyNode)
			sleep(0.5)
		}
	}
}

// serveProvider starts a payment provider that decides once for each key, and is unreliable about saying so.
// If a key comes again for another amount, as after a restore, its receipt says what was taken.
func (s *stage) serveProvider() {
	var decisions sync.Map
	serve(recorderIP+":9000", func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		s.expect("settle", "what the provider is asked", "POST /charges", r.Method+" "+r.URL.Path)
		e := record.Event{Kind: record.Debit, ID: r.Header.Get("Idempotency-Key"), Body: record.Canonical(body)}
		e.Actor = "account/" + e.Body.Fields().Account
		honest, mood := s.honest.Load(), rand.N(100)
		if !honest && mood < 20 {
			s.record.Add(e)
			w.Header().Set("Location", "/elsewhere")
			w.WriteHeader(pick([]int{500, 429, 400, 404, 302}))
			return
		}
		decision := pick([]int{200, 201, 204})
		if !honest && chance(25) {
			decision = http.StatusPaymentRequired
		}
		type verdict struct {
			status int
			cents  int64
		}
		stored, _ := decisions.LoadOrStore(e.ID, verdict{decision, e.Body.Fields().Cents})
		first := stored.(verdict)
		e.Status = first.status
		s.record.Add(e)
		switch {
		case honest:
		case mood < 28:
			e.Status = http.StatusServiceUnavailable
		case mood < 36:
			panic(http.ErrAbortHandler)
		case mood < 48:
			sleep(4 * rand.Float64())
		}
		if e.Status/100 == 2 && first.cents != e.Body.Fields().Cents {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"cents": %d}`, first.cents)
			return
		}
		w.WriteHeader(e.Status)
	})
}

// serve answers at an address for as long as the process lives.
func serve(address string, handler http.HandlerFunc) {
	listener, err := net.Listen("tcp", address)
	must(err)
	go http.Serve(listener, handler)
}
