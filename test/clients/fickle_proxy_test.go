package clients_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// fickleProxy stands before a node, and does with sends as the step "net" of testdata/doubt.txt says.
type fickleProxy struct {
	*httptest.Server
	nodeURL string
	node    *httputil.ReverseProxy

	mu      sync.Mutex
	changed *sync.Cond
	mode    string
	held    int
	copies  []*http.Request
	bodies  []string // of all sends
}

var rejections = map[string]api.Code{
	"loses": api.CodeUnavailable, "401": api.CodeUnauthenticated, "403": api.CodeForbidden, "421": api.CodeWrongCluster,
}

func newFickleProxy(t *testing.T, node string) *fickleProxy {
	p := &fickleProxy{nodeURL: node, node: httputil.NewSingleHostReverseProxy(must.Get(url.Parse(node))), mode: "passes"}
	p.node.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	p.changed, p.Server = sync.NewCond(&p.mu), httptest.NewServer(p)
	t.Cleanup(func() {
		p.set("passes")
		p.Close()
	})
	return p
}

func (p *fickleProxy) set(mode string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mode = mode
	p.changed.Broadcast()
	for mode != "holds" && p.held > 0 { // so that those meet this mode, and no later one
		p.changed.Wait()
	}
}

func (p *fickleProxy) isSilent() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.mode == "holds" || p.mode == "loses"
}

// awaitHeld returns once a send has come, if the proxy holds them.
func (p *fickleProxy) awaitHeld() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.mode == "holds" && p.held == 0 {
		p.changed.Wait()
	}
}

// sawChained reports whether a message has left in one request with another that was ahead of it.
func (p *fickleProxy) sawChained(id string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.bodies, func(body string) bool {
		ahead, _, found := strings.Cut(body, `{"ID":"`+id+`"}`)
		return found && strings.Contains(ahead, `{"ID":"`)
	})
}

func (p *fickleProxy) deliverCopies() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, late := range p.copies {
		p.node.ServeHTTP(httptest.NewRecorder(), late)
	}
}

func (p *fickleProxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodGet {
		p.passRead(w, r)
		return
	}
	body, _ := io.ReadAll(r.Body)
	send := r.Clone(context.Background()) // it may arrive after its sender has left
	send.Body = io.NopCloser(bytes.NewReader(body))
	code, stopped := rejections[p.fateOf(send, string(body))]
	if !stopped {
		p.node.ServeHTTP(w, send)
		return
	}
	if code == api.CodeWrongCluster {
		w.Header().Set(api.HeaderSeenHistory, "1") // as after a forced recovery
	}
	w.WriteHeader(code.Status())
	_ = json.NewEncoder(w).Encode(api.Errorf(code, "as told"))
}

// fateOf returns the first mode that does not hold a send.
func (p *fickleProxy) fateOf(send *http.Request, body string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bodies = append(p.bodies, body)
	p.held++
	for p.changed.Broadcast(); p.mode == "holds"; {
		p.changed.Wait()
	}
	p.held--
	p.changed.Broadcast()
	if p.mode == "loses" {
		p.copies = append(p.copies, send)
	}
	return p.mode
}

// passRead names the proxy in the node's place, or the routes would lead around it.
func (p *fickleProxy) passRead(w http.ResponseWriter, r *http.Request) {
	answer := httptest.NewRecorder()
	r.Header.Del("Accept-Encoding")
	p.node.ServeHTTP(answer, r)
	for name, values := range answer.Header() {
		w.Header()[name] = values
	}
	w.Header().Del("Content-Length")
	w.WriteHeader(answer.Code)
	_, _ = io.WriteString(w, strings.ReplaceAll(answer.Body.String(), p.nodeURL, p.URL))
}
