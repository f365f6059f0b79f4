package host_test

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Mail that was sent after its sender's cut for a backup must be saved after its receiver's.
func TestMailTakesItsReceiverIntoItsBackupEpoch(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		body, err := json.Marshal(note{Line: "after the cut"})
		w.Must(err)
		receipts := make(chan host.Receipt, 1)
		w.receive(&host.Delivery{
			Route:       journal.Route{From: ident.Actor{Type: "diary", Key: "a"}, To: ident.Actor{Type: "diary", Key: "b"}},
			Mail:        []*pb.Mail{{Number: 1, Message: "note", Body: body}},
			BackupEpoch: 7,
		}, func(r host.Receipt) { receipts <- r })
		if r := <-receipts; r.Saved != 1 || r.BackupEpoch != 7 {
			t.Errorf("%d were saved, in epoch %d", r.Saved, r.BackupEpoch)
		}
	})
}
