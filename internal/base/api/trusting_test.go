package api_test

import (
	"os"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugTrustingDropsAnAddedAuthority(t *testing.T) {
	ours, other := keys.Folder(t.TempDir()), keys.Folder(t.TempDir())
	must.Do(t, ours.Create())
	must.Do(t, other.Create())
	settings, err := api.Trusting(ours.Path(keys.CAFile))
	must.Do(t, err)
	added, err := os.ReadFile(other.Path(keys.CAFile))
	must.Do(t, err)
	if settings.RootCAs.AppendCertsFromPEM(added); !api.CurrentAuthorities(settings.RootCAs).Equal(settings.RootCAs) {
		t.Error("the authority that was added is no longer trusted")
	}
}
