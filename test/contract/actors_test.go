package contract

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// TestActors gives each case three callers, one for each node, so that some
// requests are served where they land and others are forwarded.
func TestActors(t *testing.T) {
	nodes := clustertest.Start(t, cluster.Config{Nodes: 3}).Nodes
	spec := caller{T: t, url: nodes[0].URL}.describe()
	for name, test := range map[string]func(a, b, c caller){
		"ids":       testIDs,
		"refusals":  testRefusals,
		"rejection": testRejection,
		"after":     testAfter,
		"batch":     testBatch,
		"keys":      testKeys,
		"sizes":     testSizes,
		"awkward":   testAwkwardBodies,
		"charges":   testCharges,
		"deadlines": testDeadlines,
		"untouched": testUntouched,
		"host":      testHostHint,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(caller{t, nodes[0].URL, spec}, caller{t, nodes[1].URL, spec}, caller{t, nodes[2].URL, spec})
		})
	}
}

func testIDs(a, b, c caller) {
	const box = "shipment/ids"
	first := a.send(box, "carrier_event", "1", `{"code":"LOADED","note":"bay 4"}`).
		expect(200, `{"position":1,"duplicate":false,"reply":{"events":1}}`)
	b.send(box, "payment", "2", `{"cents":5}`).expect(200, `{"position":2,"reply":{"events":2}}`)

	again := fmt.Sprintf(`{"position":1,"token":%.0f,"duplicate":true,"reply":{"events":1}}`, first.body["token"])
	for _, n := range []caller{a, b, c} {
		n.send(box, "carrier_event", "1", `{ "code": "LOADED", "note": "bay 4" }`).expect(200, again)
		n.send(box, "carrier_event", "1", `{"code":"LOADED","note":"bay 4"}`, "Keelhaul-After", "never sent").expect(200, again)
		n.send(box, "carrier_event", "1", `{"code":"LOST"}`).expectCode(409, "id_reused")
		n.send(box, "cancel_deadline", "2", `{"cents":5}`).expectCode(409, "id_reused")
		n.get(pathOf(box)).expect(200, `{"position":2,"state":{"events":2,"status":"LOADED","paid_cents":5,"note":null}}`)
	}
	c.send("shipment/ids, but another's", "payment", "1", `{"cents":5}`).expect(200, `{"position":1,"duplicate":false}`)

	turn := c.get(pathOf(box)+"/history").expect(200, `{"turns":[
		{"position":1,"id":"1","from":null,"timer":null,"message":"carrier_event","body":{"code":"LOADED","note":"bay 4"},"outcome":"applied"},
		{"position":2,"id":"2","message":"payment"}]}`).objects("turns")[0]
	age := time.Since(time.UnixMilli(int64(turn["time_ms"].(float64))))
	if turn["token"] != first.body["token"] || turn["token"].(float64) >= 1<<53 || turn["node"] == "" || age.Abs() > time.Hour {
		a.Errorf("acknowledged as %v, and recorded as %v", first.body, turn)
	}
}

func testRefusals(a, b, c caller) {
	const box = "shipment/refusals"
	first := a.send(box, "customs_fee", "1", `{"account":"refusals","cents":0}`).expect(422, `{"code":"refused","position":1}`)
	for _, n := range []caller{a, b, c} {
		n.send(box, "customs_fee", "1", `{"account":"refusals","cents":0}`).
			expect(422, fmt.Sprintf(`{"code":"refused","position":1,"detail":%q}`, first.body["detail"]))
	}
	b.send(box, "customs_fee", "1", `{"account":"refusals","cents":1}`).expectCode(409, "id_reused")
	c.get(pathOf(box)).expect(200, `{"position":1,"state":{"events":0,"fees":0}}`)
	c.send(box, "payment", "2", `{"cents":1}`, "Keelhaul-After", "1").expect(200, `{"position":2,"reply":{"events":1}}`)
	a.send(box, "payment", "3", `{"cents":-1}`).expect(422, `{"position":3}`)
	a.get(pathOf(box)).expect(200, `{"position":3,"state":{"events":1,"paid_cents":1}}`)
	a.get(pathOf(box)+"/history").expect(200, `{"turns":[{"outcome":"refused"},{"outcome":"applied"},{"outcome":"refused"}]}`)
	a.get(pathOf("account/refusals")).expect(200, `{"position":0}`)
}

// A rejected send takes no position, and leaves its id free.
func testRejection(a, b, c caller) {
	const box = "shipment/rejection"
	for _, n := range []caller{a, b, c} {
		for _, body := range []string{``, `{`, `null`, `[]`, `{"cents":"5"}`, `{"cents":1.5}`, `{"cents":99999999999999999999}`, `{"cents":5,"note":5}`, `{"cents":5,"nite":"n"}`} {
			n.send(box, "payment", "1", body).expectCode(400, "invalid")
		}
		n.do("POST", pathOf(box)+"/payment", `{"cents":5}`).expectCode(400, "invalid")
		n.send(box, "payment", "1", `{"cents":5}`, "Keelhaul-Timeout-Ms", "soon").expectCode(400, "invalid")
		n.send(box, "deadline", "1", `{}`).expectCode(403, "forbidden")
		n.send("account/rejection", "charge", "1", `{"cents":5}`).expectCode(403, "forbidden")
		n.send(box, "bribe", "1", `{}`).expectCode(404, "unknown_message")
		n.send("vessel/rejection", "payment", "1", `{}`).expectCode(404, "unknown_type")
		n.get(pathOf(box)+"/history?limit=many").expectCode(400, "invalid")
	}
	a.send(box, "payment", "1", `{"cents":5}`).expect(200, `{"position":1,"duplicate":false}`)
}

func testAfter(a, b, c caller) {
	const box = "shipment/after"
	for _, n := range []caller{a, b, c} {
		n.send(box, "payment", "2", `{"cents":2}`, "Keelhaul-After", "1", "Keelhaul-Timeout-Ms", "2000").expectCode(425, "predecessor_missing")
	}
	a.get(pathOf(box)).expect(200, `{"position":0}`)

	// A batch delivers a chain backwards without any need for timing.
	b.do("POST", "/v1/batch", batch(payment("after", "3", "2"), payment("after", "2", "1"), payment("after", "1", ""))).
		expect(200, `{"results":[{"position":3},{"position":2},{"position":1}]}`)
	c.send(box, "payment", "4", `{"cents":2}`, "Keelhaul-After", "1").expect(200, `{"position":4}`)
}

func payment(key, id, after string) string {
	if after != "" {
		after = `"after":` + quote(after) + `,`
	}
	return fmt.Sprintf(`{"type":"shipment","key":%s,"message":"payment","id":%s,%s"body":{"cents":2}}`, quote(key), quote(id), after)
}

func batch(sends ...string) string { return `{"sends":[` + strings.Join(sends, ",") + `]}` }

func testBatch(a, b, c caller) {
	const box = "shipment/batch"
	a.do("POST", "/v1/batch", batch(
		payment("batch", "0", ""),
		payment("", "0", ""),
		`{"type":"shipment","key":"batch","message":"payment","id":"free","after":"0","body":{"cents":0}}`,
		`{"type":"account","key":"batch","message":"charge","id":"0","body":{}}`,
	)).expect(200, `{"results":[
		{"status":200,"position":1,"duplicate":false,"reply":{"events":1}},
		{"status":400,"code":"invalid"},
		{"status":422,"code":"refused","position":2},
		{"status":403,"code":"forbidden"}]}`)
	b.send(box, "payment", "0", `{"cents":2}`).expect(200, `{"position":1,"duplicate":true}`)

	var chain, results []string
	for i := range 1000 {
		chain = append(chain, payment("batch", fmt.Sprint(i+1), fmt.Sprint(i)))
		results = append(results, fmt.Sprintf(`{"status":200,"position":%d}`, i+3))
	}
	c.do("POST", "/v1/batch", batch(append(chain, chain[0])...)).expectCode(413, "too_large")
	for _, n := range []caller{b, c} { // the second time as duplicates
		n.do("POST", "/v1/batch", batch(chain...)).expect(200, `{"results":[`+strings.Join(results, ",")+`]}`)
	}
	for query, want := range map[string]int{"": 1000, "?limit=5000": 1002, "?from=1001": 2, "?from=1003": 0, "?from=9223372036854775807": 0} {
		if got := len(a.get(pathOf(box)+"/history"+query).expect(200, `{}`).objects("turns")); got != want {
			a.Errorf("history%s has %d turns, want %d", query, got, want)
		}
	}
	a.get(pathOf(box)+"/history?from=500&limit=2").expect(200, `{"turns":[{"position":500},{"position":501}]}`)

	twins := a.do("POST", "/v1/batch", batch(slices.Repeat([]string{payment("twins", "same", "")}, 2)...)).
		expect(200, `{"results":[{"status":200,"position":1},{"status":200,"position":1}]}`).objects("results")
	if twins[0]["duplicate"] == twins[1]["duplicate"] {
		a.Errorf("one id, twice in a batch, got %v", twins)
	}
}

// Keys, ids and names that are prefixes of each other, or look like syntax, stay apart.
func testKeys(a, b, c caller) {
	keys := []string{"k", "k/", "k/k", "k\x00", "k\x00k", ".", "..", "%2F", "history", "a b+c?d#e", "箱", strings.Repeat("é", 128)}
	for _, key := range keys {
		for i, id := range []string{"i", "i i", `"i"`, strings.Repeat("é", 64)} {
			a.send("shipment/"+key, "customs_fee", id, `{"account":`+quote(key)+`,"cents":1}`).
				expect(200, fmt.Sprintf(`{"position":%d,"duplicate":false}`, i+1))
		}
		b.send("shipment/k", "set_deadline", fmt.Sprintf("%.60x", key), `{"name":`+quote(key)+`,"due_ms":1}`).expect(200, `{}`)
	}
	for _, key := range keys {
		b.get(pathOf("shipment/"+key)).expect(200, `{"state":{"fees":4}}`)
		c.await(pathOf("account/"+key), `{"position":4}`)
		c.get(pathOf("account/"+key)+"/history?limit=1").expect(200, `{"turns":[{"from":`+quote("shipment/"+key)+`}]}`)
	}
	c.await(pathOf("shipment/k"), fmt.Sprintf(`{"state":{"deadlines_fired":%d}}`, len(keys)))
	a.send("shipment/"+strings.Repeat("k", 257), "payment", "1", `{"cents":1}`).expectCode(400, "invalid")
}

func testSizes(a, b, c caller) {
	const box, mib = "shipment/sizes", 1 << 20
	padded := func(field, filler string, size int) string {
		return `{"` + field + `":"` + strings.Repeat(filler, size-len(field)-7) + `"}`
	}
	a.send(box, "carrier_event", "over", padded("note", "x", mib+1)).expectCode(413, "too_large")
	a.do("POST", "/v1/batch", padded("sends", "x", 16*mib+1)).expectCode(413, "too_large")

	var sends []string
	for i := range 15 {
		sends = append(sends, fmt.Sprintf(`{"type":"shipment","key":"sizes","message":"carrier_event","id":"%d","body":%s}`, i, padded("note", "x", mib)))
	}
	for _, n := range []caller{a, b, c} {
		n.do("POST", "/v1/batch", batch(sends...)).expect(200, `{"results":[`+strings.Repeat(`{"status":200},`, 14)+`{"status":200}]}`)
	}
	b.send(box, "carrier_event", "large state", padded("code", "<", mib)).expect(200, `{"position":16}`)
	for _, n := range []caller{a, b, c} {
		n.get(pathOf(box)).expect(200, `{"position":16}`)
		if got := len(n.get(pathOf(box)+"/history").expect(200, `{}`).objects("turns")); got != 16 {
			n.Errorf("the history has %d turns", got)
		}
	}
}

// Whatever is accepted must come back in the history, through any node.
func testAwkwardBodies(a, b, c caller) {
	// No message of Parcelwise's can nest deeply. test/roundtrip has one that can.
	deep := a.send("shipment/deep", "carrier_event", "1", `{"note":`+strings.Repeat("[", 9998)+strings.Repeat("]", 9998)+`}`)
	for i := range 12 { // six times the size, if escaped for HTML
		a.send("shipment/escapes", "carrier_event", fmt.Sprint(i), `{"note":"`+strings.Repeat("<", 1_000_000)+`"}`).expect(200, `{}`)
	}
	for _, n := range []caller{a, b, c} {
		n.get(pathOf("shipment/deep")+"/history").expect(200, `{"turns":[]}`)
		n.get(pathOf("shipment/escapes")+"/history").expect(200, `{"turns":[{},{},{},{},{},{},{},{},{},{},{},{}]}`)
	}
	deep.expectCode(400, "invalid")
}

func testCharges(a, b, c caller) {
	const box, account = "shipment/charges", "account/charges"
	for _, n := range []caller{a, b, c} {
		n.send(box, "customs_fee", "1", `{"account":"charges","cents":900}`).expect(200, `{"position":1}`)
	}
	a.send(box, "customs_fee", "2", `{"account":"charges","cents":50}`).expect(200, `{"position":2}`)
	b.get(pathOf(box)).expect(200, `{"state":{"events":2,"fees":2,"fees_cents":950}}`)
	c.await(pathOf(account), `{"position":2,"state":{"charges":2,"charged_cents":950,"settled_cents":0}}`)
	a.get(pathOf(account)+"/history").expect(200, `{"turns":[
		{"message":"charge","from":"shipment/charges","id":null,"timer":null,"body":{"shipment":"charges","number":1,"cents":900}},
		{"message":"charge","from":"shipment/charges","body":{"number":2,"cents":50}}]}`)
}

func testDeadlines(a, b, c caller) {
	const box = "shipment/deadlines"
	set := func(id, name string, due int64) {
		a.Helper()
		a.send(box, "set_deadline", id, fmt.Sprintf(`{"name":%q,"due_ms":%d}`, name, due)).expect(200, `{}`)
	}
	set("1", "moved", time.Now().Add(time.Hour).UnixMilli())
	set("2", "cancelled", time.Now().Add(time.Hour).UnixMilli())
	set("3", "never", 1<<63-1)
	b.send(box, "cancel_deadline", "4", `{"name":"cancelled"}`).expect(200, `{"reply":{"events":4}}`)
	due := time.Now().Add(300 * time.Millisecond).UnixMilli()
	set("5", "moved", due)

	c.await(pathOf(box), `{"position":6,"state":{"events":5,"deadlines_fired":1}}`)
	fired := c.get(pathOf(box)+"/history?from=6").expect(200, fmt.Sprintf(
		`{"turns":[{"message":"deadline","timer":"moved","id":null,"from":null,"body":{"name":"moved","due_ms":%d}}]}`, due)).objects("turns")[0]
	if at := int64(fired["time_ms"].(float64)); at < due {
		a.Errorf("fired %d ms early", due-at)
	}
	set("6", "moved", -1) // a name is free again once it has fired, and the past is due at once
	b.await(pathOf(box), `{"position":8,"state":{"deadlines_fired":2}}`)
}

func testUntouched(a, b, c caller) {
	for _, n := range []caller{a, b, c} {
		n.get(pathOf("shipment/untouched")).expect(200,
			`{"position":0,"state":{"events":0,"status":"","fees":0,"fees_cents":0,"paid_cents":0,"deadlines_fired":0}}`)
		n.get(pathOf("account/untouched")+"/history").expect(200, `{"turns":[]}`)
		placement := n.get(pathOf("shipment/untouched")+"/placement").expect(200, `{}`).body
		if replicas := placement["replicas"].([]any); len(replicas) != 3 || !slices.Contains(replicas, placement["host"]) {
			n.Errorf("placed at %v", placement)
		}
	}
}

func testHostHint(a, b, c caller) {
	path := pathOf("shipment/hinted")
	for _, n := range []caller{a, b, c} {
		self := n.get("/v1/cluster?brief=true").body["node"]
		// The host may change meanwhile, so the hint is held to the node that the history names.
		sent, _ := n.raw("POST", path+"/payment", `{"cents":1}`, "Idempotency-Key", n.url)
		turns := n.get(path+"/history").expect(200, `{}`).body["turns"].([]any)
		want := turns[len(turns)-1].(map[string]any)["node"]
		if want == self {
			want = ""
		}
		if got := sent.Header.Get("Keelhaul-Host"); got != want {
			n.Errorf("a send by way of %v names the host %q, want %q", self, got, want)
		}
		for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
			read, _ := n.raw("GET", path, "")
			got, host := read.Header.Get("Keelhaul-Host"), n.get(path + "/placement").body["host"]
			if got == host && host != self || got == "" && host == self {
				break
			} else if time.Since(start) > patience {
				n.Fatalf("a read by way of %v names the host %q, which is %v", self, got, host)
			}
		}
	}
}
