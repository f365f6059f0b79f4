package journal

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A receipt that is kept for the actor's life is of kindReceipt. One that expires is in a
// partition of [receiptRing], which the replicas choose as they apply it. Until then, and in
// the actor's [names], both go by kindReceipt. One that an earlier version meant to expire is
// in [inheritedRing], and is kept for the actor's life too.

// The disk keeps each kind as suits its use. These compile only while it knows which is which.
var _, _, _ = [1]int{}[kindReceipt-disk.KindReceipt], [1]int{}[kindReceived-disk.KindReceived], [1]int{}[kindInheritedReceipt-disk.KindReceiptPartition]

func (k kind) isReceipt() bool { return k == kindReceipt || inheritedRing.has(k) || receiptRing.has(k) }

// receiptKinds lists where a saved receipt may be, the likeliest first. The list must not be changed.
func (s *Reader) receiptKinds() []kind {
	era, known := s.proposedEras().current, s.receiptsIn.Load()
	if known == nil || known.era != era {
		known = &eraKinds{era, slices.Concat([]kind{kindReceipt}, s.inherited, receiptRing.live(era))}
		s.receiptsIn.Store(known)
	}
	return known.kinds
}

type eraKinds struct {
	era   uint32
	kinds []kind
}

// inheritedKinds lists the partitions of [inheritedRing] that are worth a search. None gains a row after a fence.
func (s *Reader) inheritedKinds() (found []kind, err error) {
	for _, k := range inheritedRing.all() {
		err = errors.Join(err, walk(s.DB, span(k, s.desc.Range), func(it *disk.Iterator) error {
			if it.First() {
				found = append(found, k)
			}
			return nil
		}))
	}
	return found, err
}

// findReceipt is [Actor.lookup] for a receipt. It returns nil if there is none.
func (a *Actor) findReceipt(id string) (*pb.Receipt, error) {
	if !a.mayHave(kindReceipt, id) {
		return nil, nil
	}
	return a.searchReceipt(id)
}

// searchReceipt goes round the actor's [names]. The store answers for a new id from its filters, which for a busy actor are in memory.
func (a *Actor) searchReceipt(id string) (*pb.Receipt, error) {
	erased, err := a.erasedUpTo()
	if err != nil {
		return nil, err
	}
	var r *pb.Receipt
	key := a.key(kindReceipt, nil, []byte(id))
	if row, unsaved := a.unsaved.find(kindReceipt, id); unsaved && !row.deleted { // an id is forgotten only once that is saved
		r = new(pb.Receipt)
		err = decode(key, row.value, r)
	} else {
		r, err = a.s.savedReceipt(key)
	}
	if err := a.s.checked(err); r == nil || err != nil {
		return nil, err
	}
	if r.StandsFor != "" {
		return r, addReply(a, r)
	} else if r.Position <= erased {
		r.Reply, r.Erased = nil, r.Erased || len(r.Reply) > 0
	}
	return r, nil
}

// savedReceipt tries a key under each kind that may have it.
func (s *Reader) savedReceipt(key []byte) (*pb.Receipt, error) {
	r := spareReceipts.Get().(*pb.Receipt)
	for _, k := range s.receiptKinds() {
		key[0] = byte(k)
		if found, err := s.get(key, r); found || err != nil {
			return r, err
		}
	}
	spareReceipts.Put(r)
	return nil, nil
}

// spareReceipts are empty. Nearly every look is for a new id, and leaves its receipt so.
var spareReceipts = sync.Pool{New: func() any { return new(pb.Receipt) }}

// Repeats reports whether a message is the one that got a client's receipt. A receipt
// of cluster version 2 or less has half a fingerprint. The history gives the rest, for as long as it has the body.
func (a *Actor) Repeats(message string, body []byte, r *pb.Receipt) (bool, error) {
	if matches := givenFor(r, message, body); !matches || r.FingerprintRest != 0 {
		return matches, nil
	}
	turn, err := a.TurnOf(r)
	return turn == nil || Fingerprint(turn.Message, turn.Body) == Fingerprint(message, body), err
}

// TurnOf returns the turn that gave a client's receipt. It is nil unless the history has it, saved and with its body.
func (a *Actor) TurnOf(r *pb.Receipt) (*pb.Record, error) {
	for _, k := range historyRing.live(a.s.proposedEras().current) {
		turn := new(pb.Record)
		if found, err := a.s.get(a.key(k, nil, be64(r.Position)), turn); err != nil {
			return nil, a.s.checked(err)
		} else if found && givenFor(r, turn.Message, turn.Body) { // a body that was erased does not
			return turn, a.s.checked(nil)
		}
	}
	return nil, a.s.checked(nil)
}

// idIterator moves among an actor's saved ids, in all partitions as if they were one.
type idIterator struct {
	owner
	kinds  []kind
	parts  []*disk.Iterator // beside kinds
	prefix int              // of a key, before the id
	at     *disk.Iterator   // the part that has the current id
	err    error
}

// walkIDs runs f with an iterator over the actor's ids, and reports whether any read failed.
func (a *Actor) walkIDs(f func(*idIterator)) error {
	return a.s.bounded(func() (err error) {
		ids := &idIterator{owner: a.owner, kinds: a.s.receiptKinds(), prefix: len(a.all(kindReceipt).Start)}
		defer func() {
			for _, part := range ids.parts {
				err = errors.Join(err, part.Close())
			}
		}()
		for _, k := range ids.kinds {
			part, err := a.s.DB.NewIter(a.all(k))
			if err != nil {
				return err
			}
			ids.parts = append(ids.parts, part)
		}
		f(ids)
		return ids.err
	})
}

// seek moves to the first id that is at least that one.
func (ids *idIterator) seek(id string) bool {
	for i, part := range ids.parts {
		part.SeekGE(ids.key(ids.kinds[i], nil, []byte(id)))
	}
	return ids.choose()
}

// next moves to the following row. Two kinds may have the same id.
func (ids *idIterator) next() bool {
	ids.at.Next()
	return ids.choose()
}

// choose finds the part whose id comes first. It keeps their errors, which a seek would clear.
func (ids *idIterator) choose() bool {
	ids.at = nil
	for _, part := range ids.parts {
		if !part.Valid() {
			ids.err = cmp.Or(ids.err, part.Error())
		} else if ids.at == nil || bytes.Compare(ids.id(), part.Key()[ids.prefix:]) > 0 {
			ids.at = part
		}
	}
	return ids.at != nil && ids.err == nil
}

func (ids *idIterator) id() []byte { return ids.at.Key()[ids.prefix:] }
