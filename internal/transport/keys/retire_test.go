package keys

import (
	"crypto/x509"
	"log/slog"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

// One node is revoked by a rotation of which it gets no step.
func TestANodeThatIsLeftOutOfARotationIsRevoked(t *testing.T) {
	f, kept := create(t)
	retired := must.Get(Open(env.System(slog.New(slog.DiscardHandler)), f, []string{"n2.example"}))
	for step := range 4 {
		if step > 0 {
			must.Get(f.Rotate())
			if err := kept.reread(); err != nil {
				t.Fatal(err)
			}
		}
		_, gossips := kept.Unseal(nil, retired.Seal([]byte("alive")))
		_, asPeer := retired.PeerConfig().Certificates[0].Leaf.Verify(x509.VerifyOptions{Roots: kept.PeerConfig().ClientCAs})
		_, asAPI := served(retired).Leaf.Verify(x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs})
		proves := kept.Proves(retired.Prove([]byte("challenge")), []byte("challenge"))
		if in := step < 3; gossips != in || proves != in || (asPeer == nil) != in || (asAPI == nil) != in {
			t.Errorf("after step %d: gossip %v, proof %v, as a peer %v, to a client %v", step, gossips, proves, asPeer, asAPI)
		}
	}
}
