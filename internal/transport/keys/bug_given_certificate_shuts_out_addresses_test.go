//go:build openbugs

package keys

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

// A call to an address names no host in its handshake, and so gets the certificate that was meant for browsers.
func TestBugGivenCertificateShutsOutAddresses(t *testing.T) {
	f, _ := create(t)
	ring := must.Get(Open(env.System(slog.New(slog.DiscardHandler)), f, []string{"127.0.0.1"}))
	node := httptest.NewUnstartedServer(http.NotFoundHandler())
	node.Listener = tls.NewListener(node.Listener, ring.APIConfig())
	node.Start()
	defer node.Close()
	call := func() error {
		client := api.Credentials{TLS: must.Get(f.Admin()).TLS}.Client(&http.Transport{DisableKeepAlives: true})
		answer, err := client.Get(strings.Replace(node.URL, "http", "https", 1))
		if err != nil {
			return err
		}
		return answer.Body.Close()
	}
	must.Do(t, call())

	give(t, f, 90*day, 60*day)
	must.Do(t, ring.reread())
	if err := call(); err != nil {
		t.Errorf("the node's address no longer works: %v", err)
	}
}
