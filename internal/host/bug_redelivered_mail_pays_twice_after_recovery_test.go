package host_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// inScope gives mail the scope of that name, after so many earlier pieces, none of which was alike.
func inScope(name string, earlier uint64, mail []*pb.Mail) []*pb.Mail {
	for i, m := range mail {
		m.Scope = &pb.Scope{Id: app.Cause(nil).Then(0, name), Earlier: earlier + uint64(i)}
	}
	return mail
}

// The receiver has lost the turns of 2, 3 and 4, and the sender still has 3 and 4. Their calls must
// not be made under new keys, and those of 5 and 6, which are equal, must not get the keys of any others.
func TestBugRedeliveredMailPaysTwiceAfterRecovery(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		bank := w.withBank()
		mail := w.orders(1, "1", "3", "4", "5", "6") // numbered with no gap, which only a shard that was recovered lets pass
		w.relayPast(inScope("payroll", 0, mail[:1]), nil)
		var asked []uint64
		w.relayPast(inScope("payroll", 2, mail[1:]), func(number uint64) bool {
			line := number + 1
			asked = append(asked, line)
			return line <= 4
		})
		if _, keys, _ := bank.seen(); keys != 3 || !slices.Equal(asked, []uint64{3, 4, 5}) {
			t.Errorf("3 calls were due, and the bank has had %d keys; the operator was asked about %v", keys, asked)
		}
	})
}

// Such mail needs no keys, and does not say whether the mail behind it has come before.
func TestMailBehindAGapThatOnlyChangesStateIsApplied(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.withBank()
		mail := inScope("payroll", 1, w.orders(1, "quiet", "paid before"))
		body, err := json.Marshal(note{Line: "quiet"})
		w.Must(err)
		mail[0].Body = body
		w.relayPast(mail, func(uint64) bool { return true })
		w.wantLines("b", "quiet")
	})
}
