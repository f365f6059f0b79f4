//go:build openbugs

package journal

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A receipt from before cluster version 3 has only the first half of its body's hash, which these two share.
func TestBugOldReceiptKnows64Bits(t *testing.T) {
	first, second := Fingerprint("line", []byte(`{"Line":"aphoghcgjcgbengp"}`)), Fingerprint("line", []byte(`{"Line":"dknbljnbclhpcpga"}`))
	old := &pb.Receipt{Fingerprint: first[0]}
	if !first.Matches(old) {
		t.Fatal("a true repeat is taken for another body")
	}
	if second.Matches(old) {
		t.Error("another body passes for a repeat")
	}
}
