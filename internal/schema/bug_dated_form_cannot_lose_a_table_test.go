//go:build openbugs

package schema

import (
	"testing"
	"time"
)

// A bareDatedAccount is a datedAccount without its table.
type bareDatedAccount struct{}

func (*bareDatedAccount) form() []byte { return []byte{byte(time.Now().Day())} }
func (*bareDatedAccount) read([]byte)  {}

func TestBugDatedFormCannotLoseATable(t *testing.T) {
	fatesADayLater(t, fits, handwritten[datedAccount]{datedAccount{listPrices}}, new(handwritten[bareDatedAccount]))
}
