package keys

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

func create(t testing.TB) (Folder, *Ring) {
	f := Folder(t.TempDir() + "/keys")
	if err := f.Create("n1.example", "n2.example"); err != nil {
		t.Fatal(err)
	}
	return f, must.Get(Open(env.System(slog.New(slog.DiscardHandler)), f, []string{"n1.example", "10.0.0.1"}))
}

func served(r *Ring) *tls.Certificate { return servedAs(r, "") }

func servedAs(r *Ring, name string) *tls.Certificate {
	return must.Get(r.APIConfig().GetCertificate(&tls.ClientHelloInfo{ServerName: name}))
}

func TestANewFolder(t *testing.T) {
	f, ring := create(t)
	admin := must.Get(f.Admin())
	for _, secret := range []string{ClusterFile, TokensFile, AdminTokenFile} {
		if mode := must.Get(os.Stat(f.Path(secret))).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has the mode %v", secret, mode)
		}
	}
	if !ring.Grant(admin.Token).Has(api.RoleAdmin) || strings.Contains(string(must.Get(os.ReadFile(f.Path(TokensFile)))), admin.Token) {
		t.Error("nodes must know the token, and not have it")
	}
	if f.Create() == nil || must.Get(f.Fingerprint()) != ring.Fingerprint() {
		t.Error("the keys were overwritten")
	}
	for host, good := range map[string]bool{"n1.example": true, "10.0.0.1": true, "n2.example": false, peerName: false} {
		if _, err := served(ring).Leaf.Verify(x509.VerifyOptions{Roots: admin.TLS.RootCAs, DNSName: host}); (err == nil) != good {
			t.Errorf("as %s: %v", host, err)
		}
	}
}

func TestTheAPICertificateRenewsItself(t *testing.T) {
	_, ring := create(t)
	for _, step := range []time.Duration{2 * apiValidity, -2 * apiValidity} {
		now := time.Now().Add(step)
		ring.env.Now = func() time.Time { return now }
		if err, leaf := ring.reread(), served(ring).Leaf; err != nil || now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
			t.Errorf("at %v it is good from %v to %v: %v", now, leaf.NotBefore, leaf.NotAfter, err)
		}
	}
}

func TestAnAPICertificateOfOnesOwn(t *testing.T) {
	f, ring := create(t)
	_, elsewhere := create(t)
	own := served(elsewhere)
	write := func(file, kind string, der []byte) error {
		if err := f.write(file, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600); err != nil {
			t.Fatal(err)
		}
		return ring.reread()
	}
	if write(APICertFile, "CERTIFICATE", own.Certificate[0]) == nil {
		t.Error("a certificate was taken without its key")
	}
	if err := write(APIKeyFile, "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(own.PrivateKey))); err != nil || !served(ring).Leaf.Equal(own.Leaf) {
		t.Errorf("the certificate is not served: %v", err)
	}
}

func TestTokensThatWouldMislead(t *testing.T) {
	f, _ := create(t)
	for _, grant := range []api.Grant{
		{Name: "admin", Roles: []api.Role{api.RoleRead}},
		{Name: "none"},
		{Name: "typo", Roles: []api.Role{"raed"}},
		{Name: "half", Roles: []api.Role{api.RoleAdmin}, Messages: []string{"payment"}},
		{Name: "half", Roles: []api.Role{api.RoleMetrics}, KeyPrefixes: []string{"a"}},
		{Name: "idle", Roles: []api.Role{api.RoleRead}, Messages: []string{"payment"}},
		{Name: "typed", Roles: []api.Role{api.RoleSend}, Messages: []string{"shipment/payment"}},
		{Name: "empty", Roles: []api.Role{api.RoleSend}, Messages: []string{}},
		{Name: "empty", Roles: []api.Role{api.RoleSend}, KeyPrefixes: []string{}},
		{Name: "empty", Roles: []api.Role{api.RoleSend}, KeyPrefixes: []string{"a", ""}},
		{Name: "half", Roles: []api.Role{api.RoleAdmin}, Types: []string{"shipment"}},
	} {
		if _, err := f.AddToken(grant, time.Time{}); err == nil {
			t.Errorf("%+v was accepted", grant)
		}
	}
	if _, err := parseTokens([]byte(`[{"name": "a", "roles": ["read"], "type": ["x"], "sha256": "` + strings.Repeat("0", 64) + `"}]`)); err == nil {
		t.Error("a misspelt limit was ignored")
	}
}

func FuzzFiles(f *testing.F) {
	_, ring := create(f)
	good := ring.state.Load()
	f.Add(good.cluster, good.tokens)
	f.Add(`{"use": 1, "generations": [{"number": 1}]}`, `[{}]`)
	f.Fuzz(func(_ *testing.T, cluster, tokens string) {
		_ = (&state{contents: contents{cluster: cluster, tokens: tokens}}).load(nil)
	})
}

func FuzzUnseal(f *testing.F) {
	_, ring := create(f)
	f.Add([]byte("a rumour"), uint(0))
	f.Add([]byte{}, uint(300))
	f.Fuzz(func(t *testing.T, packet []byte, bit uint) {
		sealed := ring.Seal(packet)
		opened, ok := ring.Unseal(nil, sealed)
		sealed[bit/8%uint(len(sealed))] ^= 1 << (bit % 8)
		_, altered := ring.Unseal(nil, sealed)
		_, forged := ring.Unseal(nil, packet)
		if !ok || string(opened) != string(packet) || altered || forged {
			t.Errorf("opened %v, when altered %v, when never sealed %v", ok, altered, forged)
		}
	})
}

// shake connects two rings as nodes do, and reports whether they resumed a session.
func shake(from, to *Ring) (resumed bool, err error) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near, far := must.Get(net.Dial("tcp", listener.Addr().String())), must.Get(listener.Accept())
	defer near.Close()
	go func() {
		defer far.Close()
		_, _ = tls.Server(far, to.PeerConfig()).Write([]byte{0})
	}()
	c := tls.Client(near, from.PeerConfig())
	_, err = c.Read(make([]byte, 1))
	return c.ConnectionState().DidResume, err
}

func TestASessionIsGoodWithAllNodesUntilTheSecretChanges(t *testing.T) {
	f, a := create(t)
	open := func() *Ring { return must.Get(Open(a.env, f, nil)) }
	if first, second := must.Get(shake(a, open())), must.Get(shake(a, open())); first || !second {
		t.Errorf("resumed with the first node: %v, and with the next: %v", first, second)
	}

	// Node a stands for a thief, who keeps the old key and the latest session that it got.
	for step := 1; step <= 3; step++ {
		must.Get(f.Rotate())
		if resumed, err := shake(a, open()); resumed || (err != nil) != (step > 1) {
			t.Errorf("after step %d of a rotation: resumed %v, error %v", step, resumed, err)
		}
	}
}
