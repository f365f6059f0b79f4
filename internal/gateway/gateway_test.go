package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

const pay = "POST /v1/actors/shipment/box/payment"

var withID = []string{api.HeaderID, "a"}

func TestProblems(t *testing.T) {
	and := func(more ...string) []string { return slices.Concat(withID, more) }
	for _, c := range []struct {
		name, line, body string
		headers          []string
		status           int
		code             api.Code
	}{
		{"no id", pay, `{}`, nil, 400, "invalid"},
		{"long id", pay, `{}`, []string{api.HeaderID, strings.Repeat("x", 129)}, 400, "invalid"},
		{"id not UTF-8", pay, `{}`, []string{api.HeaderID, "\xff"}, 400, "invalid"},
		{"two ids", pay, `{}`, and(api.HeaderID, "b"), 400, "invalid"},
		{"empty after", pay, `{}`, and(api.HeaderAfter, ""), 400, "invalid"},
		{"long after", pay, `{}`, and(api.HeaderAfter, strings.Repeat("x", 129)), 400, "invalid"},
		{"after itself", pay, `{}`, and(api.HeaderAfter, "a"), 400, "invalid"},
		{"no time", pay, `{}`, and(api.HeaderTimeout, "0"), 400, "invalid"},
		{"time in words", "GET /v1/actors/shipment/box", "", []string{api.HeaderTimeout, "1s"}, 400, "invalid"},
		{"empty body", pay, ``, withID, 400, "invalid"},
		{"blank body", pay, ` `, withID, 400, "invalid"},
		{"cut body", pay, `{"cents":`, withID, 400, "invalid"},
		{"two bodies", pay, `{}{}`, withID, 400, "invalid"},
		{"body not UTF-8", pay, "{\"note\":\"\xff\"}", withID, 400, "invalid"},
		{"half a surrogate pair", pay, `{"note":"\ud800"}`, withID, 400, "invalid"},
		{"bottomless body", pay, strings.Repeat("[", 1<<19) + strings.Repeat("]", 1<<19), withID, 400, "invalid"},
		{"deep body", pay, strings.Repeat("[", 101) + strings.Repeat("]", 101), withID, 400, "invalid"},
		{"huge body", pay, `{}` + strings.Repeat(" ", api.MaxBodyBytes-1), withID, 413, "too_large"},
		{"empty key", "POST /v1/actors/shipment//payment", `{}`, withID, 400, "invalid"},
		{"long key", "GET /v1/actors/shipment/" + strings.Repeat("k", 257), "", nil, 400, "invalid"},
		{"key not UTF-8", "GET /v1/actors/shipment/%ff/placement", "", nil, 400, "invalid"},
		{"unknown type", "POST /v1/actors/ship/box/payment", `{}`, withID, 404, "unknown_type"},
		{"unknown type's history", "GET /v1/actors/ship/box/history", "", nil, 404, "unknown_type"},
		{"unknown message", "POST /v1/actors/shipment/box/history", `{}`, withID, 404, "unknown_message"},
		{"closed message", "POST /v1/actors/account/acme/charge", `{}`, withID, 403, "forbidden"},
		{"refused", "POST /v1/actors/shipment/fail:refused/payment", `{}`, withID, 422, "refused"},
		{"host overloaded", "POST /v1/actors/shipment/fail:overloaded/payment", `{}`, withID, 429, "overloaded"},
		{"read in a minority", "GET /v1/actors/shipment/fail:minority", "", nil, 503, "minority"},
		{"from zero", "GET /v1/actors/shipment/box/history?from=0", "", nil, 400, "invalid"},
		{"negative limit", "GET /v1/actors/shipment/box/history?limit=-1", "", nil, 400, "invalid"},
		{"broken query", "GET /v1/actors/shipment/box/history?from=%zz", "", nil, 400, "invalid"},
		{"no route", "GET /v2", "", nil, 404, "not_found"},
		{"bare slash in a key", "POST /v1/actors/shipment/a/b/payment", `{}`, withID, 404, "not_found"},
		{"reading a message", "GET /v1/actors/shipment/box/payment", "", nil, 405, "method_not_allowed"},
		{"replacing an actor", "PUT /v1/actors/shipment/box", "", nil, 405, "method_not_allowed"},
		{"not ready", "GET /readyz", "", nil, 503, "minority"},
		{"init of no nodes", "POST /v1/cluster/init", `{}`, nil, 400, "invalid"},
		{"init misspelt", "POST /v1/cluster/init", `{"nodes":5,"replica":5}`, nil, 400, "invalid"},
		{"vouch refused", "POST /v1/cluster/vouch", ``, nil, 409, "conflict"},
		{"init again", "POST /v1/cluster/init", `{"nodes":409}`, nil, 409, "already_initialized"},
		{"empty batch", "POST /v1/batch", ``, nil, 400, "invalid"},
		{"batch without sends", "POST /v1/batch", `{}`, nil, 400, "invalid"},
		{"batch with another field", "POST /v1/batch", `{"timeout_ms":1,"sends":[` + entry("box", "a") + `]}`, nil, 400, "invalid"},
		{"batch as a list", "POST /v1/batch", `[]`, nil, 400, "invalid"},
		{"batch cut short", "POST /v1/batch", `{"sends":[` + entry("box", "a") + `,`, nil, 400, "invalid"},
		{"batch with a tail", "POST /v1/batch", batchOf(entry("box", "a")) + `x`, nil, 400, "invalid"},
		{"batch of 1,001", "POST /v1/batch", batchOf(slices.Repeat([]string{entry("box", "a")}, 1001)...), nil, 413, "too_large"},
		{"batch over 16 MiB", "POST /v1/batch", batchOf() + strings.Repeat(" ", api.MaxBatchBytes), nil, 413, "too_large"},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := new(fake)
			expectProblem(t, call(gateway.New(config(t, f)), c.line, c.body, c.headers...).Result(), c.status, c.code)
			if len(f.sends) > 0 && failure(f.sends[0].Key) == nil {
				t.Errorf("handed on %+v", f.sends[0])
			}
		})
	}
}

func TestDocuments(t *testing.T) {
	h := gateway.New(config(t, new(fake)))
	for _, c := range [][3]string{
		{pay, `{}` + strings.Repeat(" ", api.MaxBodyBytes-2), `{"position":17,"token":5,"duplicate":false,"reply":{"events":3}}`},
		{"GET /v1/actors/shipment/history", "", `{"position":1,"state":"history"}`},
		{"GET /v1/actors/shipment/history/history", "", `{"turns":[]}`},
		{"GET /v1/actors/shipment/box/placement", "", `{"shard":12,"host":"n3","replicas":["n3"]}`},
		{"GET /healthz", "", `{"status":"ok"}`},
		{"POST /v1/batch", batchOf(), `{"results":[]}`},
		{"POST /v1/batch", batchOf(entry("box", "a"), entry("fail:refused", "b")),
			`{"results":[{"status":200,"position":17,"token":5,"duplicate":false,"reply":{"events":3}},{"status":422,"code":"refused","detail":"as asked","position":7}]}`},
	} {
		w := call(h, c[0], c[1], withID...)
		if got := strings.TrimSpace(w.Body.String()); w.Code != 200 || got != c[2] || w.Header().Get("Content-Type") != "application/json" {
			t.Errorf("%s: got %d %s %v, want %s", c[0], w.Code, got, w.Header(), c[2])
		}
	}
}

func TestAnyTextIsAKey(t *testing.T) {
	h := gateway.New(config(t, new(fake)))
	paths := map[string]string{`"ü"%2F`: `"ü"/`} // half encoded, as a hand-made request may be
	for _, key := range []string{"a/b", "/", "//", ".", "..", "../..", "%", "%2F", "a b+c", "?#", "\x00", "placement", strings.Repeat("é", 128)} {
		paths[url.PathEscape(key)] = key
		paths[strings.TrimPrefix(api.ActorPath(ident.Actor{Type: "t", Key: key}), "/v1/actors/t/")] = key
	}
	for path, key := range paths {
		if got := decode[struct{ State string }](t, call(h, "GET /v1/actors/shipment/"+path, "").Body).State; got != key {
			t.Errorf("%s read the key %q, want %q", path, got, key)
		}
	}
}

func TestARetryLooksTheSameHoweverItIsWritten(t *testing.T) {
	const trace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	f := new(fake)
	h := gateway.New(config(t, f))
	call(h, "POST /v1/actors/shipment/%C3%A9/payment", "{ \"cents\": 1,\n \"note\": \"<é>\" }", api.HeaderID, "b", api.HeaderAfter, "a", "traceparent", trace)
	call(h, "POST /v1/batch", `{"sends":[{"b\u006fdy":{"cents":1,"note":"\u003c\u00e9\u003e"},
		"type":"shipment","key":"\u00e9","message":"payment","id":"b","after":"a","traceparent":"`+trace+`"}]}`)

	want := api.Send{Type: "shipment", Key: "é", Message: "payment", ID: "b", After: "a", Body: []byte(`{"cents":1,"note":"<é>"}`), Trace: trace}
	batched := want
	batched.Caller.Batch = true
	if !reflect.DeepEqual(f.sends, []api.Send{want, batched}) {
		t.Errorf("handed on %+v, want %+v twice", f.sends, want)
	}
}

func TestSendsInABatchFailOneByOne(t *testing.T) {
	edit := func(old, new string) string { return strings.Replace(entry("box", "a"), old, new, 1) }
	var entries []string
	var want []int
	for e, status := range map[string]int{
		entry("box", "a"):                     200,
		edit(`"id"`, `"after":null,"id"`):     200,
		edit(`"id"`, `"after":"a","id"`):      400,
		edit(`"id"`, `"after":7,"id"`):        400,
		entry("", "a"):                        400,
		entry("box", ""):                      400,
		entry("box", "\xff"):                  400,
		entry("box", `\ud800`):                400,
		edit(`"box"`, `["box"]`):              400,
		edit(`,"body":{"cents":1}`, ``):       400,
		edit(`1`, "\"\xff\""):                 400,
		`null`:                                400,
		`[{}]`:                                400,
		edit("payment", "deadline"):           403,
		edit("payment", "tip"):                404,
		edit("shipment", "ship"):              404,
		entry("fail:id_reused", "a"):          409,
		edit(`1`, strings.Repeat("1", 1<<20)): 413,
	} {
		entries, want = append(entries, e), append(want, status)
	}
	got := statuses(t, call(gateway.New(config(t, new(fake))), "POST /v1/batch", batchOf(entries...)))
	if !slices.Equal(got, want) {
		t.Errorf("got  %v\nwant %v\nfor %.120q", got, want, entries)
	}
}

func TestHistoryPages(t *testing.T) {
	h := gateway.New(config(t, &fake{turns: 2500}))
	for query, want := range map[string][2]ident.Position{
		"":                                  {1, 1000},
		"?from=7&limit=2":                   {7, 8},
		"?from=2&limit=1500":                {2, 1501},
		"?from=2&limit=9223372036854775807": {2, 2500},
	} {
		turns := decode[api.History](t, call(h, "GET /v1/actors/shipment/box/history"+query, "").Body).Turns
		if got := [2]ident.Position{turns[0].Position, turns[len(turns)-1].Position}; got != want || len(turns) != int(want[1]-want[0])+1 {
			t.Errorf("%q gave %d turns, %v; want %v", query, len(turns), got, want)
		}
	}
}

func TestABatchThatIsTurnedAwayCountsAsItsSends(t *testing.T) {
	c := config(t, new(fake))
	c.Queue = admission.NewQueue(admission.Config{Env: c.Env, Memory: admission.NewBudget(1 << 20), Debt: func() int { return 0 }})
	h, batch := gateway.New(c), batchOf(entry("box", "a"), entry("box", "b"), entry("box", "c"))
	call(h, "POST /v1/batch", batch)
	c.Queue.Close()
	call(h, "POST /v1/batch", batch)
	if want := `keelhaul_http_sends_total{outcome="unavailable"} 3`; !strings.Contains(call(h, "GET /metrics", "").Body.String(), want) {
		t.Errorf("missing %s", want)
	}
}

func TestTheSendsOfABatchThatIsTurnedAwayAreNotGuessed(t *testing.T) {
	large := `{"type":"shipment","key":"box","message":"payment","id":"x","after":["a"],"body":{"a":[{}],"b":"` + strings.Repeat(`\"}]{\\`, 100_000) + `"}}`
	batch, frame := batchOf(large, large, large), string(api.BeginFrame(nil, 200))+large+large
	for name, c := range map[string]struct {
		contentType, body, want string
		stalls                  bool
	}{
		"stalled":             {"application/json", batch, `"unavailable"} 1`, true},
		"no memory":           {"application/json", batch, `"overloaded"} 3`, false},
		"no memory, in frame": {api.FrameType, frame, `"overloaded"} 200`, false},
	} {
		config := config(t, new(fake))
		config.Memory = admission.NewBudget(1 << 20)
		h := gateway.New(config)
		call(h, "POST /v1/batch", batchOf(entry("box", "a"), entry("box", "b")))
		r := httptest.NewRequest("POST", "/v1/batch", strings.NewReader(c.body))
		r.Header.Set("Content-Type", c.contentType)
		if c.stalls {
			r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, 1000), iotest.ErrReader(os.ErrDeadlineExceeded)))
		}
		func() {
			defer func() {
				if p := recover(); p != nil && p != http.ErrAbortHandler {
					panic(p)
				}
			}()
			h.ServeHTTP(httptest.NewRecorder(), r)
		}()
		if want := "keelhaul_http_sends_total{outcome=" + c.want + "\n"; !strings.Contains(call(h, "GET /metrics", "").Body.String(), want) {
			t.Errorf("%s: missing %s", name, want)
		}
	}
}

func TestMetrics(t *testing.T) {
	h := gateway.New(config(t, new(fake)))
	call(h, pay, `{}`, withID...)
	call(h, "POST /v1/batch", batchOf(entry("box", "a"), entry("", "b")))
	call(h, "BREW /pot", "")

	text := call(h, "GET /metrics", "").Body.String()
	for _, want := range []string{
		`keelhaul_http_requests_total{route="send",status="200"} 1`,
		`keelhaul_http_requests_total{route="unknown",status="404"} 1`,
		`keelhaul_http_request_duration_seconds_count{route="batch"} 1`,
		`keelhaul_http_sends_total{outcome="applied"} 2`,
		`keelhaul_http_sends_total{outcome="invalid"} 1`,
		"keelhaul_http_in_flight_bytes 0\n",
		"keelhaul_process_cpu_seconds_total ",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("missing %s", want)
		}
	}
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, "keelhaul_") {
			t.Errorf("not our name: %s", line)
		}
	}
	if text := call(h, "GET /metrics/runtime", "").Body.String(); !strings.Contains(text, "\ngo_goroutines ") || strings.Contains(text, "keelhaul_") {
		t.Errorf("a stock dashboard would get:\n%s", text)
	}
}
