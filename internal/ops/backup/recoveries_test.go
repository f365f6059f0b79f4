package backup

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Receivers of mail tell a restore from a forced recovery by that remainder.
func TestRestoreKeepsTheRemainderOfTheRecoveries(t *testing.T) {
	for _, backup := range []uint32{0, 1, 64, 130} {
		for _, above := range []uint32{0, 1, 63, 64, 65, 200} {
			got := recoveriesAfter(backup, ident.Token(above)*api.TokensPerRecovery+9)
			if got < max(backup, above)+api.RecoveriesPerRestore || (got-backup)%api.RecoveriesPerRestore != 0 {
				t.Errorf("a backup with %d recoveries, restored above %d, counts %d", backup, above, got)
			}
		}
	}
}
