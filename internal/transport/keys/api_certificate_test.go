package keys

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/must"
)

const day = 24 * time.Hour

// give puts a certificate for public.example in the folder, from another authority.
func give(t *testing.T, f Folder, life, left time.Duration) *x509.Certificate {
	_, elsewhere := create(t)
	end := time.Now().Add(left)
	c := must.Get(elsewhere.state.Load().authorities[0].issue(&x509.Certificate{
		DNSNames: []string{"public.example"}, NotBefore: end.Add(-life), NotAfter: end,
	}))
	key := must.Get(x509.MarshalPKCS8PrivateKey(c.PrivateKey))
	must.Do(t, f.write(APICertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Certificate[0]}), 0o600))
	must.Do(t, f.write(APIKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return c.Leaf
}

func TestNamesThatTheGivenCertificateLacksKeepTheNodesOwn(t *testing.T) {
	f, _ := create(t)
	given := give(t, f, 90*day, 60*day)
	ring := must.Get(Open(env.System(slog.New(slog.DiscardHandler)), f, []string{"n1.example", "public.example"}))
	for _, name := range []string{"public.example", "unknown.example", ""} {
		if leaf := servedAs(ring, name).Leaf; !leaf.Equal(given) {
			t.Errorf("a call to %q gets the certificate of %v", name, leaf.DNSNames)
		}
	}
	trust := x509.VerifyOptions{Roots: must.Get(f.Admin()).TLS.RootCAs, DNSName: "n1.example"}
	if _, err := servedAs(ring, "n1.example").Leaf.Verify(trust); err != nil {
		t.Error(err)
	}
}

func TestTheEndOfAGivenCertificateIsAnnounced(t *testing.T) {
	for _, c := range []struct {
		life, left time.Duration
		soon       bool
	}{
		{90 * day, 15 * day, false},
		{90 * day, 13 * day, true},
		{day, 8 * time.Hour, false},
		{day, 4 * time.Hour, true},
		{day, -time.Hour, true},
	} {
		f, _ := create(t)
		end := give(t, f, c.life, c.left).NotAfter
		got := must.Get(Open(env.System(slog.New(slog.DiscardHandler)), f, nil)).Expiries()
		if got.CertificateSoon != c.soon || got.CertificateMs != end.UnixMilli() {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

func TestAnExpiredCertificateReplacesNoValidOne(t *testing.T) {
	f, ring := create(t)
	valid := give(t, f, 90*day, day)
	must.Do(t, ring.reread())
	give(t, f, 90*day, -day)
	if err := ring.reread(); err == nil || !strings.Contains(err.Error(), "expired") || !served(ring).Leaf.Equal(valid) {
		t.Errorf("it serves one until %v: %v", served(ring).Leaf.NotAfter, err)
	}
}

func TestTokensThatEndSoonAreNamed(t *testing.T) {
	f, ring := create(t)
	for name, left := range map[string]time.Duration{"soon": day, "later": 15 * day, "past": -day} {
		must.Get(f.AddToken(api.Grant{Name: name, Roles: []api.Role{api.RoleRead}}, time.Now().Add(left)))
	}
	must.Do(t, ring.reread())
	if got := ring.Expiries(); !slices.Equal(got.Tokens, []string{"soon"}) || got.CertificateMs != 0 {
		t.Errorf("%+v", got)
	}
}
