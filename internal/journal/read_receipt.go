package journal

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// ReadReceipt returns the committed receipt of a client's id, or nil, and whether
// that was for these very bytes. It is a read: it needs no activation, and so none of the program's code.
func (s *Activator) ReadReceipt(ctx context.Context, of ident.Actor, id, message string, body []byte) (_ *pb.Receipt, repeats bool, _ error) {
	if err := s.barrier(ctx); err != nil {
		return nil, false, err
	}
	o := ownerOf(of)
	head, err := s.head(o)
	if err = s.checked(err); err != nil {
		return nil, false, err
	}
	// Only the true activation may teach the session's filter of ids, so this goes round it.
	a := &Actor{s: s, Name: Name{owner: o}, position: ident.Position(head.Position), names: namesOf(head)}
	r, err := a.searchReceipt(id)
	if r == nil && err == nil {
		r, err = a.findPadded(id)
	}
	if r == nil || err != nil || r.Position > head.Position { // a later turn may not be committed
		return nil, false, err
	}
	repeats, err = a.Repeats(message, body, r)
	return r, repeats, err
}

// RecordOf returns the saved turn that gave a receipt, or nil if the history no longer has it. Its body may have been erased.
func RecordOf(s *Session, of ident.Actor, r *pb.Receipt) (*pb.Record, error) {
	for _, k := range historyRing.live(s.proposedEras().current) {
		turn := new(pb.Record)
		found, err := s.get(ownerOf(of).key(k, nil, be64(r.Position)), turn)
		if err = s.checked(err); err != nil {
			return nil, err
		} else if found {
			return turn, nil
		}
	}
	return nil, nil
}
