//go:build openbugs

package host_test

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestBugRevivedRetryBehindAGapGetsNewKeys(t *testing.T) {
	inStory(t, func(s *story) {
		s.reviveBehindAGap(func() { s.forgotten(pb.ScanQuestion_RELEASE) })
		s.retryForOneKey()
	})
}
