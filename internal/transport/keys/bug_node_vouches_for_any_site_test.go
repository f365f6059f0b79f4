package keys

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// Whoever has a node's files makes a certificate for a site that has nothing to do with the cluster.
func TestBugNodeVouchesForAnySite(t *testing.T) {
	const site = "bank.example"
	f, ring := create(t)
	forged := must.Get(ring.state.Load().authorities[0].issueAPI([]string{site}, time.Now()))
	if _, err := forged.Leaf.Verify(x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs, DNSName: site}); err == nil {
		t.Errorf("who trusts ca.crt takes a node for %s", site)
	}
}
