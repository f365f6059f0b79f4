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
// The shard records the last era that is done, and a new host begins the next one again.

// bodyExpiry is that work, for one type and era.
type bodyExpiry struct {
	actorType string
	era       uint32
	rest      []disk.Span
}

// dueBodyExpiry returns nil if there is nothing to do.
func (s *Session) dueBodyExpiry() *bodyExpiry {
	meta := s.meta.Load()
	for _, actorType := range slices.Sorted(maps.Keys(s.Keeping)) {
		kept, era := s.Keeping[actorType].Bodies, max(meta.OldestEra, redactedEra(meta, actorType).GetEra()+1)
		// The disk has all the turns of an era once a later one is committed.
		if kept > 0 && kept < s.Retention && era < min(meta.Era, s.eraAt(s.age()-kept-s.slack())) {
			return &bodyExpiry{actorType, era, []disk.Span{span(historyRing.at(era), s.desc.Range), span(kindRefused, s.desc.Range)}}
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
func (e *bodyExpiry) step(s *Session) (done bool, err error) {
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
		s.tail.clear() // that of an idle shard may be so old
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

// expireBodies applies a step, unless its era has expired meanwhile: the partition may then be another's.
func (a *appender) expireBodies(r *pb.Redaction) error {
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
		// The same bodies lay in these rows while they waited for their turns.
		a.Purge(turns, refusals, span(kindTimer, a.Descriptor.Range), span(kindSent, a.Descriptor.Range), span(kindParked, a.Descriptor.Range))
	}
	return nil
}
