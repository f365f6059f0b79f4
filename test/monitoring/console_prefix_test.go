package monitoring_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestConsoleUnderAPathPrefix(t *testing.T) {
	t.Parallel()
	chromium := need(t, "chromium", "google-chrome")
	c := clustertest.Start(t, cluster.Config{Program: os.Args[0], Nodes: 1})
	send(t, c, api.Send{Type: "note", Key: "a/b", Message: "mend", ID: "first"}, struct{}{})
	routes := http.NewServeMux() // which, like nginx, redirects to the prefix with its slash
	routes.Handle("/ops/keelhaul/", http.StripPrefix("/ops/keelhaul", httputil.NewSingleHostReverseProxy(must.Get(url.Parse(c.Nodes[0].URL)))))
	routes.Handle("/{$}", http.RedirectHandler("/ops/keelhaul", http.StatusFound))
	routes.HandleFunc("/", func(_ http.ResponseWriter, r *http.Request) { t.Errorf("the page asked for %s", r.URL) })
	proxy := httptest.NewServer(routes)
	t.Cleanup(proxy.Close)

	b := browse(t, chromium, proxy.URL)
	b.counts(`.tile[data-condition="alive"]`, 1)
	b.click(`nav a[href="#/actors"]`)
	b.sees(".listing", "a/b")
	b.click(".listing a")
	b.sees(".history", "mend")
}
