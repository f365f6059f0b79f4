package stage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// The cases go to one shipment, and are not recorded as sends.
const (
	specimen = "/v1/actors/shipment/c"
	payment  = "POST " + specimen + "/payment"
	five     = `{"cents":5}`

	idHeader, afterHeader, timeoutHeader = "Idempotency-Key", "Keelhaul-After", "Keelhaul-Timeout-Ms"
)

// contract tries the edges of the HTTP API and the commands, and then overloads the cluster.
func contract(s *stage) {
	each(s.nodes(), (*node).start)
	s.awaitListening()
	s.want("a send before init", "503", payment, five, idHeader, "x", timeoutHeader, "300")
	s.want("a read before init", "503", "GET "+specimen, "", timeoutHeader, "300")
	s.want("readiness before init", "503", "GET /readyz", "")
	s.want("health before init", "200", "GET /healthz", "")
	s.want("init of no nodes", "400 invalid", "POST /v1/cluster/init", `{"nodes":0}`)
	s.initialise()
	s.want("a second init", "409 already_initialized", "POST /v1/cluster/init", `{"nodes":3}`)
	s.tryBadRequests()
	s.tryIDs()
	s.tryBatches()
	s.tryOtherRoutes()
	s.tryCommands()
	s.sendGarbage()
	s.startShipments()
	sleep(2)
	s.overload()
	s.finish()
}

func (s *stage) awaitListening() {
	for _, n := range s.nodes() {
		s.await("contract", n.name+" listens", 30*time.Second, func() bool { return s.status(n).Status != record.NoAnswer })
	}
}

// want records a case of a request's status and, if one is named, its code.
func (s *stage) want(what, outcome, request, body string, headers ...string) record.Answer {
	method, path, _ := strings.Cut(request, " ")
	status, text := s.do(s.anyNode(), method, path, body, 5000, headers...)
	var a record.Answer
	if strings.HasPrefix(path, "/v1/actors/") || strings.Contains(outcome, " ") {
		a = s.answer(status, text)
	}
	got := fmt.Sprint(status)
	if strings.Contains(outcome, " ") {
		got += " " + a.Code
	} else if a.Status == 503 {
		s.expect("contract", what+" has a code for 503", true, a.Code == "unavailable" || a.Code == "minority", a.Code)
	}
	s.expect("contract", what, outcome, got, string(text))
	return a
}

// sized is a payment of so many bytes.
func sized(bytes int) string { return `{"cents":5,"note":"` + strings.Repeat("<", bytes-21) + `"}` }

func (s *stage) tryBadRequests() {
	const invalid = "400 invalid"
	tooLong := strings.Repeat("i", 129)
	s.want("no id", invalid, payment, five)
	s.want("a long id", invalid, payment, five, idHeader, tooLong)
	s.want("a long predecessor", invalid, payment, five, idHeader, "x", afterHeader, tooLong)
	for _, body := range []string{"", " ", "{", "[]", "5", `{"cents":"5"}`, `{"cents":1.5}`, `{"cents":1e30}`, five + five, strings.Repeat("[", 50000)} {
		s.want(fmt.Sprintf("the body %.20q", body), invalid, payment, body, idHeader, "x")
	}
	for _, timeout := range []string{"-1", "soon", "1.5"} {
		s.want("a time-out of "+timeout, invalid, payment, five, idHeader, "x", timeoutHeader, timeout)
	}
	for _, key := range []string{strings.Repeat("k", 257), "%FF", ""} {
		s.want(fmt.Sprintf("the key %.9q", key), invalid, "POST /v1/actors/shipment/"+key+"/payment", five, idHeader, "x")
	}
	for _, query := range []string{"from=x", "from=-1", "limit=-1", "limit=x"} {
		s.want("the query "+query, invalid, "GET "+specimen+"/history?"+query, "")
	}
	s.want("a send to an unknown type", "404 unknown_type", "POST /v1/actors/ship/c/payment", five, idHeader, "x")
	s.want("a read of an unknown type", "404 unknown_type", "GET /v1/actors/ship/c", "")
	s.want("an unknown message", "404 unknown_message", "POST "+specimen+"/pay", five, idHeader, "x")
	s.want("an unknown method", "405 method_not_allowed", "DELETE "+specimen, "")
	s.want("a timer's message", "403 forbidden", "POST "+specimen+"/deadline", `{"name":"a","due_ms":1}`, idHeader, "x")
	s.want("an actor's message", "403 forbidden", "POST /v1/actors/account/c/charge", `{"shipment":"a","number":1,"cents":1}`, idHeader, "x")
	s.want("a sequel", "403 forbidden", "POST /v1/actors/account/c/debited", five, idHeader, "x")
	s.want("a byte over 1 MiB", "413 too_large", payment, sized(1<<20+1), idHeader, "x")
	s.want("an orphan", "425 predecessor_missing", payment, five, idHeader, "x", afterHeader, "never", timeoutHeader, "1500")
	s.expect("contract", "none of that took a turn", `{"status":200,"state":{}}`, record.Text(s.want("a read", "200", "GET "+specimen, "")))
	s.expect("contract", "an empty history", `{"status":200,"turns":[]}`, record.Text(s.want("a history", "200", "GET "+specimen+"/history", "")))
}

func (s *stage) tryIDs() {
	first := s.want("an id that only bad requests had", "200", payment, five, idHeader, "x")
	s.expect("contract", "the first answer", true, first.Position == 1 && !first.Duplicate && first.Reply.Events == 1 && first.Token < 1<<53, first)
	first.Duplicate = true
	again := s.want("a repeat, spaced and ordered otherwise", "200", payment, `{ "cents": 5 }`, idHeader, "x", afterHeader, "never")
	s.expect("contract", "the first answer again", record.Text(first), record.Text(again))
	s.want("another body", "409 id_reused", payment, `{"cents":6}`, idHeader, "x")
	s.want("another note", "409 id_reused", payment, `{"cents":5,"note":"n"}`, idHeader, "x")
	s.want("another message", "409 id_reused", "POST "+specimen+"/carrier_event", `{"code":"a"}`, idHeader, "x")
	for range 2 {
		s.expect("contract", "a refusal's position", 2, s.want("a refusal", "422 refused", payment, `{"cents":0}`, idHeader, "r").Position)
	}
	s.want("the id of a refusal", "409 id_reused", payment, five, idHeader, "r")
	s.want("after a refusal", "200", payment, five, idHeader, "y", afterHeader, "r")
	s.want("just 1 MiB", "200", payment, sized(1<<20), idHeader, "big")
	turns := s.want("a page", "200", "GET "+specimen+"/history?from=2&limit=3", "").Turns
	s.expect("contract", "the page's turns", true, len(turns) == 3 && turns[0].Outcome == "refused" && turns[2].ID == "big", turns)
	_, whole := s.do(s.anyNode(), "GET", specimen+"/history?from=4", "", 5000)
	s.expect("contract", "the history has a note", true, len(whole) > 1<<20)
}

func (s *stage) tryBatches() {
	pay := func(id, after, body string) message {
		return message{actor: "shipment/c", name: "payment", id: id, after: after, body: body}
	}
	s.want("a batch of 1,001", "413 too_large", "POST /v1/batch", batchOf(slices.Repeat([]message{pay("b", "", five)}, 1001)...))
	s.want("half a batch", "400 invalid", "POST /v1/batch", `{"sends":[`)
	var mixed struct{ Results []record.Answer }
	status, body := s.do(s.anyNode(), "POST", "/v1/batch", batchOf(
		pay("b2", "b1", five), pay("b1", "", five), pay("", "", five), pay("x", "", `{"cents":7}`), pay("b3", "", `{"cents":-1}`),
		pay("b4", "b5", five), pay("b5", "b4", five), pay("b6", "", sized(1<<20+1)),
		message{actor: "shipment/c", name: "deadline", id: "b7", body: five}, message{actor: "ship/c", name: "payment", id: "b8", body: five}, pay("b9", "x", ""),
	), 2000)
	s.decode(status, body, &mixed)
	var statuses []int
	for _, a := range mixed.Results {
		statuses = append(statuses, a.Status)
	}
	s.expect("contract", "a mixed batch", "[200 200 400 409 422 425 425 413 403 404 400]", statuses)
	s.expect("contract", "its order", true, len(statuses) > 1 && mixed.Results[1].Position < mixed.Results[0].Position)

	s.track("shipment/long")
	chain, ids := make([]message, 1000), append(numbered("link", 1000), "")
	for i := range chain {
		chain[i] = message{actor: "shipment/long", name: "payment", id: ids[i], after: ids[i+1], body: five}
	}
	failed := slices.DeleteFunc(s.batch(s.anyNode(), chain, 10000), func(e record.Event) bool { return e.OK() })
	s.expect("contract", "the failures in a backward chain of 1,000", 0, len(failed))
}

func (s *stage) tryOtherRoutes() {
	for _, path := range []string{"/", "/openapi.json", "/readyz", "/v1/cluster", "/v1/cluster/routes", "/v1/cluster/vitals", "/v1/keys", specimen + "/placement"} {
		s.want(path, "200", "GET "+path, "")
	}
	s.want("a far deadline", "200", "POST "+specimen+"/set_deadline", `{"name":"far","due_ms":4000000000000}`, idHeader, "far")
	var pending struct{ Timers []struct{ Name string } }
	s.get(specimen+"/pending", &pending)
	s.expect("contract", "the pending timers", "[{far}]", pending.Timers)

	status, metrics := s.do(s.anyNode(), "GET", "/metrics", "", 5000)
	foreign := slices.DeleteFunc(slices.Collect(strings.Lines(string(metrics))), func(line string) bool {
		return strings.HasPrefix(line, "#") || strings.HasPrefix(line, "keelhaul_")
	})
	s.expect("contract", "/metrics, and its names that do not begin keelhaul_", "200 []", fmt.Sprint(status, foreign))
}

func (s *stage) tryCommands() {
	n := s.anyNode()
	for range 2 {
		s.operate(n, "send", "shipment/typed", "payment", five, "--id", "typed")
	}
	var typed record.Answer
	s.decode(200, []byte(s.operate(n, "get", "shipment/typed", "--json")), &typed)
	s.expect("operate", "a command that was repeated", `{"position":1,"state":{"events":1,"paid_cents":5}}`, record.Text(typed))
	for _, command := range []string{"status --check", "history shipment/typed", "placement shipment/typed", "list shipment", "parked"} {
		s.operate(n, strings.Fields(command)...)
	}
	s.exits("operate", 1, n, "send", "shipment/typed", "payment", `{"cents":0}`)
	s.exits("operate", 1, n, "init", "--nodes", "3")
	s.exits("operate", 2, n, "send")
	s.exits("operate", 3, &node{ip: recorderIP}, "get", "shipment/typed", "--timeout", "1s")

	serve := []string{"serve", "--name", "n1", "--listen", recorderIP + ":7400", "--http", recorderIP + ":7700", "--join", n.ip + ":7400"}
	for what, flags := range map[string][]string{
		"without keys":       {"--data", s.path("unused")},
		"on a folder in use": {"--data", s.nodes()[0].data(), "--keys", s.path("keys")},
	} {
		ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
		o := s.execute(ctx, "parcelwise", nil, slices.Concat(serve, flags)...)
		cancel()
		s.expect("operate", "serve refuses politely "+what, true, o.exit > 0 && !strings.Contains(o.stderr, "goroutine "), o.stderr)
	}
}

func (s *stage) sendGarbage() {
	for i := range 200 {
		conn, err := net.DialTimeout(pick([]string{"tcp", "udp"}), fmt.Sprint(s.anyNode().ip, ":", 7400+i%4), time.Second)
		if err != nil {
			continue
		}
		garbage := make([]byte, 1+rand.N(1200))
		for i := range garbage {
			garbage[i] = byte(rand.N(256) >> rand.N(8))
		}
		conn.Write(garbage)
		conn.Close()
	}
}

// overload floods one actor with batches and others with large bodies, and kills a host meanwhile.
func (s *stage) overload() {
	const hot = "shipment/hot"
	fat, began := numbered("shipment/fat", 20), record.Now()
	s.track(append(fat, hot)...)
	var flood sync.WaitGroup
	for range 20 {
		flood.Go(func() {
			for range 2 {
				messages := make([]message, 1000)
				for i := range messages {
					messages[i] = s.compose(hot, "payment", object{"cents": 5})
				}
				s.batch(s.anyNode(), messages, 5000)
			}
		})
	}
	large := record.Text(object{"cents": 5, "note": strings.Repeat("n", 400<<10)})
	canonical := record.Canonical([]byte(large))
	for i := range 500 {
		m := s.compose(fat[i%len(fat)], "payment", nil)
		m.body, m.canonical = large, canonical
		flood.Go(func() { s.send(s.anyNode(), m, 5000) })
	}
	sleep(1)
	f := s.newFault("kill under overload", s.hostOf(hot))
	f.Began = began
	f.stopFor(3, (*node).kill, f.victim)
	flood.Wait()
	s.awaitWhole("overload")
}
