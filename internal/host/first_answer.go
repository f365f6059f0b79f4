package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// FirstAnswer returns what a client's message was answered when it had its turn, or the error given
// if it has had none. It applies nothing, and this program need have neither the message nor the type.
func (h *Host) FirstAnswer(ctx context.Context, a ident.Actor, id, message string, body []byte, otherwise error) (api.Ack, error) {
	repeats := false
	var turn *pb.Record
	receipt, err := readFrom(ctx, h, a.Slice(), func(s *journal.Session) (r *pb.Receipt, _ int, err error) {
		r, repeats, err = s.ReadReceipt(ctx, a, id, message, body)
		if r != nil && !repeats && err == nil {
			turn, err = journal.RecordOf(s, a, r)
		}
		return r, len(r.GetReply()) + len(turn.GetBody()), err
	})
	if err != nil {
		return api.Ack{}, err
	} else if first := journal.Identity(receipt.GetIdentity()); !repeats && (len(first) == 0 || first.OtherName(message)) {
		return api.Ack{}, otherwise
	} else if !repeats { // without the message's type, nothing says what other bytes mean
		return api.Ack{}, errUnverified(id, receipt, turn.GetMessage() == message)
	}
	ack, err := journal.Answer(receipt)
	ack.Duplicate = true
	return ack, err
}

// Outlines describes the program that hosts a slice, and says which of that slice's replies this holds for.
func (h *Host) Outlines(ctx context.Context, slice ident.Slice) (members.Program, error) {
	sh := h.shardOf(slice)
	if sh == nil || sh.session.Log.Barrier(ctx) != nil { // a deposed host cannot speak for its successor
		return members.Program{}, ErrNotHost
	}
	p := members.OfProgram(h.Types)
	p.Host = members.Tenure{Slices: sh.session.Range(), Token: sh.session.Token()}
	if h.Gated != nil {
		p.Gated, p.Host.Disputed = h.Gated()
	}
	if p.Gated {
		p.Host.GatedFrom = sh.session.FirstTokenAtVersion13()
	}
	return p, nil
}
