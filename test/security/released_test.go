package security_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/released"
)

// A release's nodes read tokens.json by the same code as its command line.
func TestAnEarlierReleaseRefusesALimitThatItDoesNotKnow(t *testing.T) {
	tool, send := released.Release{Commit: "3d76f26"}.Build(t, "cmd/keelhaul"), []api.Role{api.RoleSend}
	for _, grant := range []api.Grant{
		{Name: "known", Roles: send, Types: []string{"shipment"}},
		{Name: "by-message", Roles: send, Messages: []string{"payment"}},
		{Name: "by-key", Roles: send, KeyPrefixes: []string{"a"}},
		{Name: "scraper", Roles: []api.Role{api.RoleMetrics}},
	} {
		folder := keys.Folder(t.TempDir())
		must.Do(t, folder.Create())
		must.Get(folder.AddToken(grant, time.Time{}))
		output, err := exec.Command(tool, "token", "add", string(folder), "newcomer", "--role", "read").CombinedOutput()
		rewritten := strings.Contains(string(must.Get(os.ReadFile(folder.Path(keys.TokensFile)))), "newcomer")
		if known := grant.Name == "known"; rewritten != known || (err == nil) != known {
			t.Errorf("with %s, the file was rewritten: %v; %v: %s", grant.Name, rewritten, err, output)
		}
	}
}
