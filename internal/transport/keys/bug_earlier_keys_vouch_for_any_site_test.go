//go:build openbugs

package keys

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// A client keeps the ca.crt of an earlier release. Nothing that the cluster does reaches that copy, not even a rotation.
func TestBugEarlierKeysVouchForAnySite(t *testing.T) {
	const site = "bank.example"
	f, _ := create(t)
	must.Do(t, f.writeSecret(secret{Use: 1, Generations: []generation{must.Get(newGeneration(1, hostLimits{}))}}))
	ring := must.Get(openAs(f))
	kept, earlier := must.Get(f.Admin()).TLS.RootCAs, ring.state.Load().authorities[0]
	for range Done {
		must.Get(f.RotateIf(takenBy(ring), "internal"))
	}
	forged := must.Get(earlier.issueAPI([]string{site}, time.Now()))
	if _, err := forged.Leaf.Verify(x509.VerifyOptions{Roots: kept, DNSName: site}); err == nil {
		t.Errorf("who trusts the earlier ca.crt takes a node for %s", site)
	}
}
