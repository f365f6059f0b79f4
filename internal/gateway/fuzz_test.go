package gateway_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// fuzzed returns a gateway, and a way to take what it has handed on, checked.
func fuzzed(f *testing.F) (http.Handler, func(*testing.T) []api.Send) {
	c := config(f, &fake{turns: 3})
	var sends []api.Send
	c.Actors = prompt{c.Actors, func(s *api.Send) { sends = append(sends, *s) }}
	return gateway.New(c), func(t *testing.T) []api.Send {
		taken := sends
		sends = nil
		for _, s := range taken {
			open := c.Types[s.Type].Handlers[s.Message].Open
			ids := s.ID != "" && s.ID != s.After && max(len(s.ID), len(s.After)) <= api.MaxIDBytes && utf8.ValidString(s.ID+" "+s.After)
			if !open || !ids || !ident.ValidKey(s.Key) || !json.Valid(s.Body) || !utf8.Valid(s.Body) {
				t.Fatalf("handed on %+v", s)
			}
		}
		return taken
	}
}

func meaning(body []byte) (v any) {
	dec := json.NewDecoder(strings.NewReader(string(body)))
	dec.UseNumber()
	_ = dec.Decode(&v)
	return v
}

func FuzzRequest(f *testing.F) {
	f.Add("POST", "/v1/actors/shipment/a%2Fb/payment", "id", "before", `{"cents": 1e3, "note": "\u00e9"}`)
	f.Add("GET", "/v1/actors/shipment/../history?from=2&limit=1", "", "", "")
	f.Add("POST", "/v1/cluster/init", "", "", `{"nodes":3}`)
	f.Add("POST", "/v1/cluster/nodes", "", "", `{"name":"n1","action":"drain"}`)
	f.Add("POST", "/v1/cluster/recover", "", "", `{}`)
	f.Add("PUT", "//v1/actors///", "\xff", "", "[")
	h, handedOn := fuzzed(f)
	f.Fuzz(func(t *testing.T, method, target, id, after, body string) {
		u, err := url.ParseRequestURI(target)
		if err != nil || u.Path == "/metrics" || u.Path == "/metrics/runtime" || strings.Contains(u.Path, "silent") || strings.Contains(u.Path, "slow") {
			return // not JSON, or keys that make the fake wait
		}
		r, w := httptest.NewRequest("GET", "/", strings.NewReader(body)), httptest.NewRecorder()
		r.Method, r.URL = method, u
		r.Header.Set(api.HeaderID, id)
		if after != "" {
			r.Header.Set(api.HeaderAfter, after)
		}
		h.ServeHTTP(w, r)

		if !json.Valid(w.Body.Bytes()) || (w.Code != 200) != (w.Header().Get("Content-Type") == "application/problem+json") {
			t.Fatalf("answered %d %v %s", w.Code, w.Header(), w.Body)
		}
		for _, s := range handedOn(t) {
			if u.Path != "/v1/batch" && !reflect.DeepEqual(meaning(s.Body), meaning([]byte(body))) {
				t.Fatalf("the body became %s", s.Body)
			}
		}
	})
}

// FuzzBatch holds the batch's own parser to what encoding/json makes of the input.
func FuzzBatch(f *testing.F) {
	f.Add(batchOf(entry("box", "a"), `7`, entry(`\u00e9`, "b")))
	f.Add(`{"x":{"sends":[]},"sends":[{"id":null,"id":"a","body":[[]]}]} `)
	f.Add(`{"sends":[{"key":"\ud800"},]}`)
	h, handedOn := fuzzed(f)
	f.Fuzz(func(t *testing.T, body string) {
		w := call(h, "POST /v1/batch", body)
		sends := handedOn(t)
		if w.Code != 200 {
			if len(sends) > 0 {
				t.Fatalf("answered %d, and yet handed on %+v", w.Code, sends)
			}
			return
		}

		var document map[string]json.RawMessage
		var entries []json.RawMessage
		if json.Unmarshal([]byte(body), &document) != nil || json.Unmarshal(document["sends"], &entries) != nil {
			t.Fatal("accepted what is not a batch")
		}
		results := statuses(t, w)
		if len(results) != len(entries) {
			t.Fatalf("%d results for %d sends", len(results), len(entries))
		}
		for i, status := range results {
			if status != 200 {
				continue
			}
			want := meaning(entries[i]).(map[string]any)
			if !reflect.DeepEqual(want["body"], meaning(sends[0].Body)) || want["id"] != nil && want["id"] != sends[0].ID {
				t.Fatalf("%s became %+v", entries[i], sends[0])
			}
			sends = sends[1:]
		}
	})
}
