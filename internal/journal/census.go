package journal

import (
	"bytes"
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A census begins no further slice once it has looked at so many rows or bytes of a shard's, and
// leaves one that has that many of a kind. An actor's slice is a hash, so the first slices are a fair sample.
const censusRows, censusBytes = 16 << 10, 8 << 20

// Census counts the values in some slices, by place and schema, and says where the shard's part of those ends.
// Given references to schemas, it counts only their values, and brings samples.
func (s *Browser) Census(ctx context.Context, in ident.Range, refs [][]byte) (_ api.Values, end ident.Slice, err error) {
	in.End = min(in.End, s.desc.Range.End)
	c := &census{s: s.Reader, refs: refs, pace: admission.Slicer{Queue: s.Queue}}
	if err := s.barrier(ctx); err != nil {
		return api.Values{}, 0, err
	}
	candidates, err := c.candidates(in)
	seen := 0
	for ; err == nil && seen < len(candidates) && c.rows < censusRows && c.bytes < censusBytes; seen++ {
		if ctx.Err() != nil {
			return api.Values{}, 0, ctx.Err()
		}
		c.pace.Step()
		err = c.slice(candidates[seen])
	}
	if c.Exact = seen == len(candidates) && !c.cut; seen < len(candidates) {
		for i := range c.Counts {
			c.Counts[i].Count = c.Counts[i].Count * int64(len(candidates)) / int64(seen)
		}
	}
	return c.Values, in.End, s.checked(err)
}

type census struct {
	api.Values
	s           *Reader
	refs        [][]byte
	pace        admission.Slicer
	rows, bytes int
	sampled     int  // bytes
	cut         bool // it has left a slice unfinished
}

func (c *census) wants(ref []byte) bool {
	return c.refs == nil || slices.ContainsFunc(c.refs, func(r []byte) bool { return bytes.Equal(r, ref) })
}

// candidates lists the slices that may have wanted values, and notes every schema that any slice has.
func (c *census) candidates(in ident.Range) (found []ident.Slice, err error) {
	noted := map[string]bool{}
	err = c.s.walk(span(kindSchema, in), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.NextPrefix() {
			_, ref, _ := cutText(it.Key()[sliceKeyLen:])
			if slice := sliceOf(it.Key()); c.refs != nil && c.wants(ref) && (found == nil || found[len(found)-1] != slice) {
				found = append(found, slice)
			}
			if !noted[string(ref)] {
				value, err := it.Value()
				if err != nil {
					return err
				}
				noted[string(ref)], c.Schemas = true, append(c.Schemas, api.StoredSchema{Ref: api.Hex(bytes.Clone(ref)), Schema: bytes.Clone(value)})
			}
		}
		return nil
	})
	if c.refs != nil || err != nil {
		return found, err
	}
	return found, c.s.walk(span(kindHead, in), func(it *disk.Iterator) error { // old values have no schema
		for ok := it.First(); ok; ok = it.SeekGE(sliceSpan(kindHead, found[len(found)-1]).End) {
			found = append(found, sliceOf(it.Key()))
		}
		return nil
	})
}

func (c *census) slice(slice ident.Slice) error {
	for _, k := range valueKinds {
		err := c.s.walk(sliceSpan(k, slice), func(it *disk.Iterator) error {
			for ok, rows, size := it.First(), c.rows, c.bytes; ok; ok = it.NextPrefix() {
				if c.rows-rows >= censusRows || c.bytes-size >= censusBytes {
					c.cut = true
					break
				}
				value, err := it.Value()
				if err == nil {
					c.rows, c.bytes = c.rows+1, c.bytes+len(value)
					err = c.row(it.Key(), value)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *census) row(key, value []byte) (err error) {
	r, _ := cutRow(key, value)
	actor, ok := ident.ParseActor(r.address)
	if !ok {
		return malformed(key)
	}
	m := openRow(r.kind, r.name, r.value)
	if timer, ok := m.(*pb.Timer); ok && timer.BulkApart {
		var bulk pb.Timer
		_, err = get(c.s.DB, ownerOf(actor).key(kindSent, nil, slices.Concat([]byte(bulkMark), r.name)), &bulk)
		timer.Body, timer.Request = bulk.Body, bulk.Request
	}
	eachSlot(m, func(s slot) {
		ref := app.RefOf(*s.data)
		if whole := app.SchemaOf(*s.data); whole != nil {
			ref = SchemaRef(whole)
		}
		if ref == nil && !isOld(m, s) || !c.wants(ref) || err != nil {
			return
		}
		v := r.valueIn(actor.Type, m, s)
		count := c.CountOf(v.Holder, v.Place, ref)
		if count.Count++; c.refs != nil && (count.Samples == nil && c.sampled < censusBytes || len(count.Samples) < api.MaxSamples && c.sampled < api.SamplesFull) {
			v.Data, err = c.s.joinedCopy(actor.Slice(), v.Data)
			count.Samples, c.sampled = append(count.Samples, api.Sample{Actor: actor.String(), Value: v.Data}), c.sampled+len(v.Data)
		}
	})
	return err
}
