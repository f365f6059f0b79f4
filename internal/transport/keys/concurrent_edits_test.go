package keys_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
)

// A token whose revocation was confirmed stays revoked, although another was being added at the same time.
func TestBugLostRevocation(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	if err := folder.Create(); err != nil {
		t.Fatal(err)
	}
	add := func(name string) error {
		_, err := folder.AddToken(api.Grant{Name: name, Roles: []api.Role{api.RoleSend}}, time.Time{})
		return err
	}
	const rounds = 100
	confirmed := map[string]bool{}
	for i := range rounds {
		old := fmt.Sprint("old", i)
		if err := add(old); err != nil {
			t.Fatal(err)
		}
		var both sync.WaitGroup
		both.Go(func() { confirmed[old] = folder.RevokeToken(old) == nil })
		both.Go(func() { _ = add(fmt.Sprint("new", i)) }) // either may refuse while the other is at work
		both.Wait()
	}

	tokens, err := folder.Tokens()
	if err != nil {
		t.Fatal(err)
	}
	var back []string
	for _, token := range tokens {
		if confirmed[token.Name] {
			back = append(back, token.Name)
		}
	}
	if len(back) > 0 {
		t.Errorf("%d of %d revoked tokens are still in force: %.60s", len(back), rounds, strings.Join(back, " "))
	}
}
