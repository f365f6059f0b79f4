package keys

import (
	"os"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// A certificate for the API that cannot be used is reported, and holds back no revocation.
func TestBugBadCertificateBlocksRevocation(t *testing.T) {
	for what, spoil := range map[string]func(Folder) error{
		"it has no key":         func(f Folder) error { return os.WriteFile(f.Path(APICertFile), []byte("renewed"), 0o600) },
		"its key is unreadable": func(f Folder) error { return os.Mkdir(f.Path(APIKeyFile), 0o700) },
	} {
		f, ring := create(t)
		token := must.Get(ReadToken(f.Path(AdminTokenFile)))
		must.Do(t, spoil(f))
		must.Do(t, f.write(TokensFile, []byte("[]"), 0o600))
		for range 2 {
			if err := ring.reread(); err == nil || !strings.Contains(err.Error(), APICertFile) {
				t.Errorf("%s: the error is %v", what, err)
			}
		}
		if ring.Grant(token) != nil {
			t.Errorf("%s: a revoked token is still good", what)
		}
		if served(ring).Leaf == nil {
			t.Errorf("%s: no certificate is served", what)
		}
	}
}

// A new list that is appended to the old one, as by >> for >, is not taken for the old one alone.
func TestBugAppendedTokensAreIgnored(t *testing.T) {
	f, _ := create(t)
	if _, err := parseTokens(append(must.Get(os.ReadFile(f.Path(TokensFile))), "[]\n"...)); err == nil {
		t.Error("the second list was ignored")
	}
}

func TestAKeyThatCannotBeReadHoldsBackNoRevocation(t *testing.T) {
	for _, c := range []struct {
		missing []string
		revokes bool
	}{{[]string{ClusterFile}, true}, {[]string{TokensFile}, false}, {[]string{ClusterFile, TokensFile}, false}} {
		f, ring := create(t)
		token := must.Get(ReadToken(f.Path(AdminTokenFile)))
		must.Do(t, f.write(TokensFile, []byte("[]"), 0o600))
		for _, file := range c.missing {
			must.Do(t, os.Remove(f.Path(file)))
		}
		if err := ring.reread(); err == nil || !strings.Contains(err.Error(), c.missing[0]) {
			t.Errorf("without %s, the error is %v", c.missing, err)
		}
		if revoked := ring.Grant(token) == nil; revoked != c.revokes {
			t.Errorf("without %s, the token is revoked: %v", c.missing, revoked)
		}
	}
}

func TestKeysForAnySiteAreReportedUntilTheyAreReplaced(t *testing.T) {
	f, _ := create(t)
	must.Do(t, f.writeSecret(secret{Use: 1, Generations: []generation{must.Get(newGeneration(1, hostLimits{}))}}))
	ring := must.Get(openAs(f))
	for range Done {
		if !ring.Expiries().AnySite {
			t.Error("they are not reported")
		}
		must.Get(f.RotateIf(takenBy(ring), "internal"))
		must.Do(t, ring.reread())
	}
	if ring.Expiries().AnySite {
		t.Error("they are still reported")
	}
}
