package journal

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A type may keep its turns' bodies for less than the retention. Its rows share their partitions with other
// types', and so cannot expire whole. When an era is old enough, the host has the type's rows in it redacted as an
// erasure would, and the partition purged. So a turn costs one more write, and a partition one rewrite for each such type.
//
// A client's refused message has its reason in its receipt too, which may be of any age. So all the type's
// receipts are read, and each loses its reason unless its turn is in a later era.
//
// The shard records the last era that is done, and a new host begins the next one again.

// bodyExpiry is that work, for one type and era.
type bodyExpiry struct {
	s         *Maintenance
	actorType string
	era       uint32
	rest      []disk.Span
}

// dueBodyExpiry returns nil if there is nothing to do.
func (s *Maintenance) dueBodyExpiry() *bodyExpiry {
	meta := s.meta.Load()
	for _, actorType := range slices.Sorted(maps.Keys(s.Keeping)) {
		kept, era := s.Keeping[actorType].Bodies, max(meta.OldestEra, redactedEra(meta, actorType).GetEra()+1)
		// The disk has all the turns of an era once a later one is committed.
		if kept > 0 && (kept < s.Retention || len(meta.Spells) > 0) && era < min(meta.Era, s.eraAt(s.age()-kept-s.slack())) {
			e := &bodyExpiry{s, actorType, era, []disk.Span{span(historyRing.at(era), s.desc.Range), span(kindRefused, s.desc.Range)}}
			receipts := s.receiptKinds()
			for _, k := range receipts {
				e.rest = append(e.rest, span(k, s.desc.Range))
			}
			return e
		}
	}
	return nil
}

func redactedEra(meta *pb.Meta, actorType string) *pb.TypeEra {
	if i := slices.IndexFunc(meta.RedactedEras, func(e *pb.TypeEra) bool { return e.Type == actorType }); i >= 0 {
		return meta.RedactedEras[i]
	}
	return nil
}

// step commits the next rows' redaction. It fails only if the session is over.
func (e *bodyExpiry) step() (done bool, err error) {
	s := e.s
	r := &pb.Redaction{Expires: &pb.TypeEra{Type: e.actorType, Era: e.era}}
	if err := s.checked(s.walk(e.rest[0], func(it *disk.Iterator) (err error) {
		e.rest[0].Start, err = e.gather(it, r)
		return err
	})); err != nil {
		return false, err
	} else if e.rest[0].Start == nil {
		e.rest = e.rest[1:]
	}
	if r.Last = len(e.rest) == 0; r.Last || len(r.Keys) > 0 {
		err = s.commitRedaction(r)
	}
	if s.Queue.Yield(); r.Last {
		s.forget() // that of an idle shard may be so old
	}
	return r.Last, err
}

// gather adds rows to r, and returns the key at which the next step must go on, or nil if it has seen all.
func (e *bodyExpiry) gather(it *disk.Iterator, r *pb.Redaction) (next []byte, err error) {
	for ok, rows, size := it.First(), 0, 0; ok; rows++ {
		key, at := it.Key(), sliceKeyLen
		if rows == eraseRows || size >= eraseBytes {
			return bytes.Clone(key), nil
		}
		refusal := kind(key[0]) == kindRefused
		if refusal {
			at += 4 // its era
		}
		address, name, whole := cutText(key[min(at, len(key)):])
		if !whole {
			return nil, malformed(key)
		}
		// Within a slice, the rows of a type whose addresses have one length lie together. So do the feed's, which have none.
		if actorType, actorKey, _ := strings.Cut(address, "/"); actorType != e.actorType {
			ok = it.SeekGE(append(bytes.Clone(key[:len(key)-len(name)-len(actorKey)]), 0xff))
			continue
		}
		if kind(key[0]).isReceipt() {
			var receipt pb.Receipt
			if err := current(it, &receipt); err != nil {
				return nil, err
			} else if due, err := e.reasonIsDue(owner{address, sliceOf(key)}, &receipt); err != nil {
				return nil, err
			} else if due { // with its position, since the id may be forgotten and used again before this step is applied
				r.Keys = append(r.Keys, slices.Concat(key, be64(receipt.Position)))
			}
			ok, size = it.Next(), size+len(receipt.Reply)
			continue
		}
		due := refusal && binary.BigEndian.Uint32(key[sliceKeyLen:]) <= e.era
		if !refusal {
			value, err := it.Value()
			if size += len(value); err == nil {
				value, err = redact(key, value, math.MaxUint64)
			}
			if due = value != nil; err != nil {
				return nil, err
			}
		}
		if due {
			r.Keys = append(r.Keys, bytes.Clone(key))
		}
		ok = it.Next()
	}
	return nil, nil
}

// reasonIsDue reports whether a receipt has the reason of a turn in this era, or an earlier one.
func (e *bodyExpiry) reasonIsDue(o owner, r *pb.Receipt) (bool, error) {
	if !r.Refused || len(r.Reply) == 0 {
		return false, nil
	}
	for era := e.s.proposedEras().current; era > e.era; era-- {
		if later, err := get(e.s.DB, o.key(historyRing.at(era), nil, be64(r.Position)), new(pb.Record)); later || err != nil {
			return false, err
		}
	}
	return true, nil
}

// expireBodies applies a step. It leaves the turns if their era has expired meanwhile: the partition may then be another's.
func (a *appender) expireBodies(r *pb.Redaction) error {
	for _, key := range r.Keys {
		if end := len(key) - 8; end > 0 && kind(key[0]).isReceipt() && span(kind(key[0]), a.Descriptor.Range).Contains(key) {
			if err := a.redactRow(key[:end], lastNumber(key)); err != nil {
				return err
			}
			a.Purge(disk.Span{Start: bytes.Clone(key[:end]), End: append(bytes.Clone(key[:end]), 0)})
		}
	}
	if r.Expires.Era < a.meta.OldestEra {
		return nil
	}
	turns, refusals := span(historyRing.at(r.Expires.Era), a.Descriptor.Range), span(kindRefused, a.Descriptor.Range)
	for _, key := range r.Keys {
		if refusals.Contains(key) {
			a.Write.Delete(key)
		} else if !turns.Contains(key) {
			continue
		} else if err := a.redactRow(key, math.MaxUint64); err != nil {
			return err
		}
	}
	if r.Last {
		done := redactedEra(a.meta, r.Expires.Type)
		if done == nil {
			done = &pb.TypeEra{Type: strings.Clone(r.Expires.Type)}
			a.meta.RedactedEras = append(a.meta.RedactedEras, done)
		}
		done.Era = r.Expires.Era
		a.Purge(turns)
		for _, k := range bodyKinds {
			a.Purge(span(k, a.Descriptor.Range))
		}
	}
	return nil
}
