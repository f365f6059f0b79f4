//go:build openbugs

package archive_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugRecoveryKeepsAnArchiveThatItsSurvivorMissed(t *testing.T) {
	tell(t, nil, func(s *story) {
		s.recoverWithout(func() {
			s.start()
			s.cut()
		})
		s.charge(time.Second)
		acknowledged := time.Now()
		time.Sleep(2 * time.Minute)
		if newest := must.Get(s.archive.Newest(s.t.Context())); newest.Cut.From.Before(acknowledged) {
			s.t.Errorf("the archive has had no cut since the recovery: its last is %v old", time.Since(newest.Cut.From))
		}
	})
}
