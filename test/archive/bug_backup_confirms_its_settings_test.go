//go:build openbugs

package archive_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/membucket"
)

// The survivor has missed a longer retention. Its cluster lets nothing expire until its settings are confirmed.
func TestBugBackupKeepsSettingsUnconfirmed(t *testing.T) {
	tellWith(t, providePayments, `"retention_ms": 14000`, func(s *story) {
		s.recoverWithout(func() {
			s.want(http.StatusOK, "", http.MethodPost, settingsPath, "", `{"retention_ms": 3500000}`)
		})
		s.Nodes = s.Nodes[:1]
		s.send("account/a", "settle", "{}")
		time.Sleep(2 * time.Minute)
		if s.wantHistory("account/a", true); s.t.Failed() || s.view().Unconfirmed == nil {
			s.t.FailNow()
		}
		s.ReplaceByBackup(new(membucket.Bucket))
		time.Sleep(2 * time.Minute)
		if s.view().Unconfirmed == nil {
			s.t.Error("the restored cluster takes its settings for confirmed")
		}
		s.wantHistory("account/a", true)
	})
}
