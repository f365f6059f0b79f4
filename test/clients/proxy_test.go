package clients_test

import (
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/must"
)

// A trick is what a proxy does with one request. Most lose the node's answer, and so leave a send applied.
type trick func(p *proxy, w http.ResponseWriter, r *http.Request)

var hostileProxies = []struct {
	name  string
	trick trick
	// always plays it on every request, and not only on every other.
	always bool
	// marked says that only the headers of a node's answer can show it up. Earlier releases lack those.
	marked bool
}{
	{name: "a JSON page with 200", trick: page(200, `{"error": "down for maintenance"}`)},
	{name: "an HTML page with 200", trick: page(200, "<p>Down for maintenance</p>\n\n")},
	{name: "null with 200", trick: page(200, `null`)},
	{name: "nothing with 204", trick: page(204, ``)},
	{name: "half a document", trick: page(200, `{"position": 7, "results": [{"status": 200}]}`)},
	{name: "a stream from elsewhere", trick: page(200, "id: 8\n\nid: 9\nevent: turn\ndata: {\"position\": 9}\n\n")},
	{name: "a time-out in the form of ours", trick: page(504, `{"status": 504, "code": "upstream_timeout", "detail": ""}`)},
	{name: "our code under another status", trick: page(502, `{"status": 422, "code": "refused", "detail": ""}`)},
	{name: "302 to the same path", trick: redirect(302, "")},
	{name: "307 to a path that nodes lack", trick: redirect(307, "/elsewhere")},
	{name: "an answer cut short", trick: cutShort},
	{name: "103 before the answer", trick: earlyHints, always: true},
	{name: "a cache that keeps what it may", trick: cache, always: true, marked: true},
	{name: "the answer to an earlier request", trick: earlierAnswer, marked: true},
}

// testProxies has a client tell one story through each proxy. Its retries must hide all tricks.
func testProxies(t *testing.T, node string, tell teller) {
	story := strings.Fields("pay=400 read pay=500 pay=0 read crowd=4 history=1 watch=2")
	const want = "pay 1\nread 1 400\npay 2\npay refused\nread 3 900\ncrowd 1 1 1 1\nhistory 1 2 3\nwatch 2\n"
	for _, c := range hostileProxies {
		for suffix, unmarked := range map[string]bool{"": false, ", before a node of an earlier release": true} {
			if c.marked && unmarked {
				continue
			}
			t.Run(c.name+suffix, func(t *testing.T) {
				t.Parallel()
				p := newProxy(t, node, unmarked)
				front := serve(t, func(w http.ResponseWriter, r *http.Request) {
					if p.due() || c.always {
						c.trick(p, w, r)
					} else {
						p.pass(w, r)
					}
				})
				if got := tell(t, front, keyOf(t), story...); got != want {
					t.Errorf("it was told\n%swant\n%s", got, want)
				}
			})
		}
	}
}

// serve gives a handler the requests about actors. It gives out no routes, by which a client would go round it.
func serve(t *testing.T, handle http.HandlerFunc) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v1/cluster") {
			_, _ = io.WriteString(w, `{"node": "n1", "in_majority": true, "urls": {}, "shards": []}`)
		} else {
			handle(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// proxy stands before one node.
type proxy struct {
	forward *httputil.ReverseProxy

	mu       sync.Mutex
	requests int
	kept     map[string]*httptest.ResponseRecorder
}

// newProxy can take those headers off the node's answers that earlier releases do not give.
func newProxy(t *testing.T, node string, unmarked bool) *proxy {
	target, err := url.Parse(node)
	must.Do(t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ErrorLog = log.New(io.Discard, "", 0)
	forward.ModifyResponse = func(resp *http.Response) error {
		if unmarked {
			resp.Header.Del(api.HeaderEcho)
			resp.Header.Del("Cache-Control")
		}
		return nil
	}
	return &proxy{forward: forward, kept: map[string]*httptest.ResponseRecorder{}}
}

// due reports true for every other request.
func (p *proxy) due() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests++
	return p.requests%2 == 1
}

func (p *proxy) pass(w http.ResponseWriter, r *http.Request) { p.forward.ServeHTTP(w, r) }

// ask passes a request on, and holds back the answer. A stream has no end to wait for, so it counts as empty.
func (p *proxy) ask(r *http.Request) *httptest.ResponseRecorder {
	answer := httptest.NewRecorder()
	if !isWatch(r) {
		p.pass(answer, r)
	}
	return answer
}

// first returns the first answer that was kept under a name, which may be this one.
func (p *proxy) first(name string, answer *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.kept[name] == nil {
		p.kept[name] = answer
	}
	return p.kept[name]
}

func isWatch(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/watch") }

func replay(w http.ResponseWriter, answer *httptest.ResponseRecorder) {
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	_, _ = w.Write(answer.Body.Bytes())
}

func page(status int, text string) trick {
	return func(p *proxy, w http.ResponseWriter, r *http.Request) {
		p.ask(r)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, text)
	}
}

func redirect(status int, prefix string) trick {
	return func(p *proxy, w http.ResponseWriter, r *http.Request) {
		p.ask(r)
		http.Redirect(w, r, prefix+r.URL.RequestURI(), status)
	}
}

func cutShort(p *proxy, w http.ResponseWriter, r *http.Request) {
	answer := p.ask(r)
	answer.Body.Truncate(answer.Body.Len() / 2)
	replay(w, answer)
	_ = http.NewResponseController(w).Flush()
	panic(http.ErrAbortHandler)
}

func earlyHints(p *proxy, w http.ResponseWriter, r *http.Request) {
	w.WriteHeader(http.StatusEarlyHints)
	p.pass(w, r)
}

// cache pays no heed to what a request says, as is usual.
func cache(p *proxy, w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet || isWatch(r) {
		p.pass(w, r)
	} else if answer := p.ask(r); answer.Header().Get("Cache-Control") == "no-store" {
		replay(w, answer)
	} else {
		replay(w, p.first(r.URL.RequestURI(), answer))
	}
}

// earlierAnswer has the right form, since it was to a request for the same path. The first is kept, and lost.
func earlierAnswer(p *proxy, w http.ResponseWriter, r *http.Request) {
	answer := p.ask(r)
	if first := p.first(r.URL.Path, answer); first != answer {
		replay(w, first)
	} else {
		w.WriteHeader(http.StatusBadGateway)
	}
}

// The proxy decodes a path and resolves its dots, as nginx can. A send that goes in a batch has its key in the body.
func testTidiedPath(t *testing.T, node string, tell teller) {
	p, victim := newProxy(t, node, false), keyOf(t)
	front := serve(t, func(w http.ResponseWriter, r *http.Request) {
		r.URL.Path, r.URL.RawPath = path.Clean(r.URL.Path), ""
		p.pass(w, r)
	})
	if got := tell(t, front, "eu/../"+victim, "read"); got != "read invalid\n" {
		t.Errorf("it was told\n%s", got)
	}
	tell(t, front, "eu/../"+victim, "pay=900")
	if got := tell(t, front, victim, "pay=1", "read"); got != "pay 1\nread 1 1\n" {
		t.Errorf("the other actor has\n%s", got)
	}
	if got := tell(t, front, victim+" é:@+%", "pay=1", "read"); got != "pay 1\nread 1 1\n" {
		t.Errorf("with a key that is only escaped anew, it was told\n%s", got)
	}
}
