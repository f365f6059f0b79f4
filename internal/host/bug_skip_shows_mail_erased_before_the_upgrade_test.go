//go:build openbugs

package host_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The receiver is erased at cluster version 11, and its sender recovered after the upgrade.
func TestBugSkipShowsMailErasedBeforeTheUpgrade(t *testing.T) {
	inStory(t, func(s *story) {
		hasSecret := func() bool { return bytes.Contains(s.rowsOf(s.all[ledger]), []byte("secret")) }
		s.version.Store(journal.Baseline)
		s.set("a: secret")
		survivor := s.copyOf(shop)
		s.play("a")
		time.Sleep(time.Minute)
		s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
		if time.Sleep(time.Minute); hasSecret() {
			t.Fatal("the story failed: the erasure has left the text")
		}
		s.version.Store(journal.Version)
		s.recover(survivor)
		s.play("a")
		s.skipParked()
		s.forgotten(pb.ScanQuestion_RELEASE)
		if time.Sleep(time.Minute); hasSecret() {
			t.Error("the ledger's rows have the erased text again")
		}
	})
}
