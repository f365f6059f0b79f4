package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// receiver is a webhook that keeps what each shipment has paid. It takes two records at a time, and redirects its first request.
type receiver struct {
	sync.Mutex
	requests int
	paid     map[string]int64
}

func paidIn(state json.RawMessage) int64 {
	var s freight.Shipment
	fatalOn(json.Unmarshal(state, &s))
	return s.PaidCents
}

func (h *receiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var page struct {
		client.FeedPage
		Reset bool
	}
	_ = json.NewDecoder(r.Body).Decode(&page) // a redirect that is followed has no body, and succeeds
	h.Lock()
	defer h.Unlock()
	if h.requests++; h.requests == 1 {
		http.Redirect(w, r, "/login", http.StatusFound)
		return
	} else if len(page.Actors)+len(page.Turns) > 2 {
		w.WriteHeader(http.StatusRequestEntityTooLarge)
		return
	} else if page.Reset || h.paid == nil {
		h.paid = map[string]int64{}
	}
	for _, a := range page.Actors {
		h.paid[a.Key] = paidIn(a.State)
	}
	for _, turn := range page.Turns {
		if h.paid[turn.Key] = paidIn(turn.State); turn.Erases {
			delete(h.paid, turn.Key)
		}
	}
}

func (h *receiver) rows() any {
	h.Lock()
	defer h.Unlock()
	return asRows(h.paid)
}

func asRows(paid map[string]int64) (rows []string) {
	for key, cents := range paid {
		rows = append(rows, fmt.Sprint([]any{key, cents}))
	}
	slices.Sort(rows)
	return rows
}

// allSinks configures a source and a sink of each kind. It returns a function that waits until all the sinks have some rows of [paid].
func (w *world) allSinks() (want func(rows string)) {
	hook, out := new(receiver), w.follow("out")
	server := httptest.NewServer(hook)
	w.Cleanup(server.Close)
	w.configure(servers + paymentsIn + "sinks:\n" + toPostgres + "  parts: 2\n" + toTopic + "  parts: 2\n" + toWebhookURL + server.URL)
	return func(rows string) {
		w.Helper()
		w.wantRows(paid, rows)
		eventually(w, rows, hook.rows)
		eventually(w, rows, func() any {
			compacted := map[string]int64{}
			for _, r := range out() {
				var a api.FeedActor
				if delete(compacted, strings.TrimPrefix(string(r.Key), "shipment/")); r.Value != nil {
					must.Do(w, json.Unmarshal(r.Value, &a))
					compacted[a.Key] = paidIn(a.State)
				}
			}
			return asRows(compacted)
		})
	}
}

func (w *world) pay(key string, cents int) {
	w.keelhaul("send", "shipment/"+key, "payment", fmt.Sprintf(`{"cents":%d}`, cents))
}

func TestSinksGetACopyAndThenTurnsAndErasures(t *testing.T) {
	w := newWorld(t)
	want := w.allSinks()
	for _, key := range []string{"a", "b", "c"} {
		w.pay(key, 1)
	}
	w.command(0, w.name+"-hook: ok", "check")
	c := w.run()
	want("[[a 1] [b 1] [c 1]]")
	w.produce(payment("a", 2), payment("d", 4))
	w.keelhaul("erase", "shipment/b", "--yes")
	want("[[a 3] [c 1] [d 4]]")

	c.stop()
	w.keelhaul("erase", "shipment/a", "--yes")
	w.keelhaul("erase", "shipment/c", "--yes")
	w.pay("a", 8)
	c.start()
	want("[[a 8] [d 4]]")
	w.wantRows(`SELECT part, copying FROM keelhaul._cursors ORDER BY part`, "[[1/2 false] [2/2 false]]")
	c.says("ready\n")
}

// restore is for a world whose one node has been killed.
func (w *world) restore() {
	must.Do(w, w.Nodes[0].EmptyDisk())
	must.Do(w, w.Nodes[0].Start())
	must.Do(w, poll(func() error { return w.Nodes[0].Get(w.Context(), "/healthz", nil) }))
	w.keelhaul("restore", w.dir+"/backup", "--nodes", "1")
	// The connector's commands refuse a node that has yet to see its shards' hosts, which can be a moment later.
	must.Do(w, poll(func() error { return w.Nodes[0].Get(w.Context(), "/readyz", nil) }))
}

func TestRestoreStopsSourceAndSinksUntilTheyAreToldToGoOn(t *testing.T) {
	w := newWorld(t)
	want := w.allSinks()
	c := w.run()
	w.produce(payment("a", 1))
	w.wantCommitted(1)
	began := time.Now()
	w.keelhaul("backup", w.dir+"/backup")
	w.produce(payment("a", 2), payment("b", 4))
	w.pay("lost", 8)
	w.wantCommitted(3)
	want("[[a 3] [b 4] [lost 8]]")

	w.Nodes[0].Kill()
	w.produce(payment("a", 16))
	w.restore()
	c.says("resume FILE $NAME-in oldest", "refill FILE $NAME-sql", "refill FILE $NAME-topic", "refill FILE $NAME-hook")
	w.wantState("shipment/a", "paid_cents", 1)
	want("[[a 3] [b 4] [lost 8]]")

	w.command(0, "goes on at offset 0", "resume", w.name+"-in", began.Format(time.RFC3339))
	for _, sink := range []string{"-sql", "-topic", "-hook"} {
		w.command(0, "is empty", "refill", w.name+sink)
	}
	want("[[a 19] [b 4]]")
	c.says("ready\n")
}

func TestTablesThatDoNotGoWithTheCursorsStopTheSink(t *testing.T) {
	w := newWorld(t)
	w.pay("a", 1)
	sink := toPostgres
	w.configure(servers + "sinks:\n" + sink)
	c := w.run()
	for _, change := range []struct{ from, to, statement, says string }{
		{statement: "DROP TABLE keelhaul.shipment", says: "but no table"},
		{from: "  types", to: "  parts: 2\n  types", says: "a cursor for the part 1/1"},
		{from: ", gate", says: "types"},
		{from: "-sql", to: "-sql2", says: "rows that this sink did not write"},
	} {
		w.wantRows(paid, "[[a 1]]")
		c.stop()
		w.wantRows(change.statement, "[]")
		sink = strings.Replace(sink, change.from, change.to, 1)
		w.configure(servers + "sinks:\n" + sink)
		c = w.run()
		c.says(change.says, "keelhaul-connect refill")
		c.stop()
		w.command(0, "is empty", "refill", strings.Replace(strings.Fields(sink)[2], "$NAME", w.name, 1))
		c.start()
	}
	w.wantRows(paid, "[[a 1]]")
}

func TestTextThatPostgreSQLCannotStoreStopsNoTable(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + strings.Replace(toPostgres, "{url", `{schema: 'My "own"', url`, 1))
	w.run()
	c := w.client()
	defer c.Close()
	for key, sign := range map[string]string{"a\x00": `"a\u0000b"`, "a\uFFFD": `"\\u0000"`, "b'); --": `9007199254740993`, "c": `1e999999`} {
		must.Get(c.Send(t.Context(), client.Message{Type: "gate", Key: key, Name: "open", Body: []byte(`{"sign":` + sign + `}`)}))
	}
	w.wantRows(`SELECT rtrim(key), state->>'sign' FROM "My ""own""".gate ORDER BY key`,
		"[[\\x6100 a\uFFFDb] [a\uFFFD \\u0000] [b'); -- 9007199254740993] [c 1e999999]]")
}

func TestErasureReachesSinksThatHaveLostTheirCursors(t *testing.T) {
	w := newWorld(t)
	want := w.allSinks()
	c := w.run()
	w.produce(payment("a", 1), payment("b", 2))
	want("[[a 1] [b 2]]")
	c.stop()
	w.keelhaul("erase", "shipment/a", "--yes")
	must.Do(t, os.RemoveAll(w.dir+"/cursors"))
	must.Get(w.kafka.admin.DeleteTopic(t.Context(), "keelhaul-connect."+w.name+"-topic.cursors"))
	w.wantRows("DROP TABLE keelhaul._cursors", "[]")
	c.start()
	for _, sink := range []string{"-sql", "-topic"} {
		c.says("refill FILE $NAME" + sink)
		w.command(0, "is empty", "refill", w.name+sink)
	}
	want("[[b 2]]")
}

func TestTablesThatAreEmptiedUnderARunningSinkAreFilledAgain(t *testing.T) {
	w := newWorld(t)
	w.configure(servers + "sinks:\n" + toPostgres)
	w.run()
	w.pay("a", 1)
	w.wantRows(paid, "[[a 1]]")
	w.configure(servers + "sinks:\n" + toPostgres + "  parts: 2") // whose locks are free
	w.command(0, "is empty", "refill", w.name+"-sql")
	w.pay("b", 2)
	w.wantRows(paid, "[[a 1] [b 2]]")
}
