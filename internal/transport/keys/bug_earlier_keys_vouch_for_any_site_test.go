//go:build openbugs

package keys

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// An earlier release's keys have no limits, and a rotation that is given no hosts adds none.
func TestBugEarlierKeysVouchForAnySite(t *testing.T) {
	const site = "bank.example"
	f, _ := create(t)
	must.Do(t, f.writeSecret(secret{Use: 1, Generations: []generation{must.Get(newGeneration(1, hostLimits{}))}}))
	for range Done {
		must.Get(f.Rotate())
	}
	forged := must.Get(must.Get(openAs(f)).state.Load().authorities[0].issueAPI([]string{site}, time.Now()))
	if _, err := forged.Leaf.Verify(x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs, DNSName: site}); err == nil {
		t.Errorf("who trusts ca.crt takes a node for %s", site)
	}
}
