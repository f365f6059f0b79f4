package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// FirstAnswer returns what a client's message was answered when it had its turn, or the error given
// if it has had none. It applies nothing, and this program need have neither the message nor the type.
func (h *Host) FirstAnswer(ctx context.Context, a ident.Actor, id, message string, body []byte, otherwise error) (api.Ack, error) {
	receipt, err := readFrom(ctx, h, a.Slice(), func(s *journal.Session) (*pb.Receipt, int, error) {
		r, err := s.ReadReceipt(ctx, a, id, message, body)
		return r, len(r.GetReply()), err
	})
	if err != nil {
		return api.Ack{}, err
	} else if receipt == nil {
		return api.Ack{}, otherwise
	}
	ack, err := journal.Answer(receipt)
	ack.Duplicate = true
	return ack, err
}
