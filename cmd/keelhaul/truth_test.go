package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// scripted is an address that says that it is well, and leaves all else to a function.
func scripted(t *testing.T, handle http.HandlerFunc) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.HeaderHistory, "a")
		body, _ := io.ReadAll(r.Body)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.URL.Path == "/v1/cluster/routes" {
			_, _ = io.WriteString(w, `{"urls": {}, "shards": []}`)
		} else if r.URL.Query().Has("brief") || r.URL.Path == "/healthz" {
			_, _ = io.WriteString(w, `{"id": "c1", "node": "n1", "in_majority": true}`)
		} else {
			handle(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func saying(status int, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

func failing(code api.Code) http.HandlerFunc {
	body, _ := json.Marshal(api.Errorf(code, "scripted"))
	return saying(code.Status(), string(body))
}

// As from --id "$ID", with that variable unset.
func TestAnEmptyIDSendsNothing(t *testing.T) {
	url := scripted(t, failing(api.CodeForbidden))
	expect(t, "send shipment/a payment --id= --url "+url, exitUsage, "--id is empty")
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, errors.New("no space") }

func TestSendExitsAsRefusedOnlyIfNotApplied(t *testing.T) {
	send := func(ctx context.Context, out io.Writer, handle http.HandlerFunc) {
		t.Helper()
		var log strings.Builder
		code := run(ctx, new(connection), &terminal{out: out, log: &log}, []string{"send", "shipment/a", "payment", "--json", "--url", scripted(t, handle)})
		if code != exitUnavailable || !strings.Contains(log.String(), "--id") {
			t.Errorf("it exited %d: %s", code, &log)
		}
	}
	ctx, interrupt := context.WithCancel(t.Context())
	send(ctx, io.Discard, func(_ http.ResponseWriter, r *http.Request) {
		interrupt()
		<-r.Context().Done()
	})

	var tried atomic.Bool
	send(t.Context(), io.Discard, func(w http.ResponseWriter, r *http.Request) {
		if tried.Swap(true) {
			failing(api.CodeUnauthenticated)(w, r)
		} else {
			failing(api.CodeUnavailable)(w, r)
		}
	})

	send(t.Context(), fullDisk{}, saying(200, `{"results": [{"status": 200, "position": 1}]}`))
}

func TestAProxysAnswerIsNoAnswer(t *testing.T) {
	kept := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.HeaderEcho, "another")
		saying(200, `{"actors": [], "messages": [], "position": 1}`)(w, r)
	}
	for _, proxy := range []http.HandlerFunc{saying(200, `{"error": "down"}`), saying(502, `{"code": "conflict"}`), kept} {
		url := scripted(t, proxy)
		for _, line := range []string{"list shipment", "parked list", "status", "node drain n1", "parked skip shipment/a 1"} {
			expect(t, line+" --url "+url, exitUnavailable, "no answer")
		}
	}
}

func TestARefusalByTheNextNodeEndsNoDoubt(t *testing.T) {
	urls := scripted(t, saying(504, "")) + "," + scripted(t, failing(api.CodeNotFound))
	expect(t, "parked skip shipment/a 1 --url "+urls, exitUnavailable, "may have been done")
}

func TestAnyNodeThatAnswersWillDo(t *testing.T) {
	paused := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer paused.Close()
	sound := scripted(t, saying(200, `{"actors": [{"key": "box", "position": 1}], "position": 1, "state": {"box": 1}}`))
	for _, first := range []string{paused.URL, scripted(t, failing(api.CodeMinority))} {
		for _, line := range []string{"list shipment", "get shipment/box"} {
			expect(t, line+" --timeout 24h --url "+first+","+sound, exitOK, "box")
		}
	}
}
