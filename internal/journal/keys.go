package journal

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A row's key is
//
//	kind · slice · order · actor · name
//
// It has no shard number, so a shard is a span of each kind and splits without
// moving anything. Only some kinds have an order, which sorts a slice's rows
// across its actors.
type kind byte

// The values are part of the disk format.
const (
	kindHead      kind = disk.KindJournal + iota // → Head
	kindReceipt                                  // name: id → Receipt, if it is kept for the actor's life
	kindSent                                     // name: receiver, or see [Draft.callKey] → Count; or see [receivedTallyMark] → Tally; or see [bulkMark]
	kindReceived                                 // name: sender → Count
	kindOutbox                                   // order: topic; name: receiver, number → Mail
	kindTimer                                    // name: the timer's → Timer
	kindDue                                      // order: due time; name: the timer's → agendaValue
	kindErasure                                  // → Erasure
	kindCallDue                                  // order: service, due time; name: the timer's → agendaValue
	kindParked                                   // name: id → Stuck
	kindRefused                                  // order: era; name: position → Stuck
	kindItem                                     // name: an app.Row's → its value
	kindSchema                                   // of no actor; name: a [SchemaRef] → the schema
	kindForgotten                                // of no actor; see [forgottenKey]
	kindSweep                                    // of no actor; name: a job's id → Swept
	kindIndex                                    // see index.go
	kindPlainEnd

	// Each of these is the first of a [ring].
	kindHistory          kind = disk.KindPartition                          // name: position → Record; and see [feedKey]
	kindInheritedReceipt      = kindHistory + ringEras                      // name: id → Receipt
	kindRecentReceipt         = kindInheritedReceipt + ringEras/receiptEras // name: id → Receipt
)

// kinds lists them all, in order.
var kinds = func() (all []kind) {
	for k := kindHead; k < kindPlainEnd; k++ {
		all = append(all, k)
	}
	return slices.Concat(all, historyRing.all(), inheritedRing.all(), receiptRing.all())
}()

const sliceKeyLen = 3

func appendSlice(key []byte, k kind, s ident.Slice) []byte {
	return binary.BigEndian.AppendUint16(append(key, byte(k)), uint16(s))
}

func sliceOf(key []byte) ident.Slice { return ident.Slice(binary.BigEndian.Uint16(key[1:])) }

// appendText adds a string with its length, so that none is a prefix of another.
func appendText(key []byte, s string) []byte {
	return append(binary.AppendUvarint(key, uint64(len(s))), s...)
}

// cutText is the inverse of appendText.
func cutText(key []byte) (s string, rest []byte, ok bool) {
	size, n := binary.Uvarint(key)
	if n <= 0 || size > uint64(len(key)-n) {
		return "", nil, false
	}
	return string(key[n : n+int(size)]), key[n+int(size):], true
}

// cutActor is cutText for an actor's address.
func cutActor(key []byte) (a ident.Actor, rest []byte, ok bool) {
	address, rest, _ := cutText(key)
	a, ok = ident.ParseActor(address)
	return a, rest, ok
}

// owner is an actor, ready for making keys.
type owner struct {
	address string // type/key
	slice   ident.Slice
}

func ownerOf(a ident.Actor) owner { return owner{a.String(), a.Slice()} }

func (o owner) appendKey(key []byte, k kind, order, name []byte) []byte {
	key = append(appendSlice(key, k, o.slice), order...)
	return append(appendText(key, o.address), name...)
}

func (o owner) key(k kind, order, name []byte) []byte {
	return o.appendKey(make([]byte, 0, sliceKeyLen+len(order)+2+len(o.address)+len(name)), k, order, name)
}

func be32(n uint32) []byte { return binary.BigEndian.AppendUint32(make([]byte, 0, 4), n) }

func be64(n uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), n) }

// lastNumber reads what be64 put at the end of a key.
func lastNumber(key []byte) uint64 {
	var n [8]byte
	copy(n[:], key[max(len(key)-8, 0):])
	return binary.BigEndian.Uint64(n[:])
}

// dueOrder sorts timers. One that was due before 1970 is as due as can be.
func dueOrder(dueMs int64) []byte { return be64(uint64(max(dueMs, 0))) }

func mailName(to string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(appendText(nil, to), number)
}

func span(k kind, r ident.Range) replication.Span {
	return replication.Span{Start: appendSlice(nil, k, r.Start), End: appendSlice(nil, k, r.End)}
}

// historySpan has some slices' rows in every partition of history, and others' between them.
func historySpan(r ident.Range) replication.Span {
	return replication.Span{Start: span(kindHistory, r).Start, End: span(kindHistory+ringEras-1, r).End}
}

func sliceSpan(k kind, s ident.Slice) replication.Span {
	return span(k, ident.Range{Start: s, End: s + 1})
}

// all spans an actor's rows of a kind that has no order.
func (o owner) all(k kind) replication.Span {
	start := o.key(k, nil, nil)
	end := bytes.Clone(start)
	end[len(end)-1]++ // an address is UTF-8, so this cannot carry
	return replication.Span{Start: start, End: end}
}

// Cursor is a place in a list that runs through all shards: a row's key, less its kind.
type Cursor []byte

// CursorAt is the place where a slice begins.
func CursorAt(s ident.Slice) Cursor { return binary.BigEndian.AppendUint16(nil, uint16(s)) }

// Slice is where the cursor is. It is [ident.Slices] or more at the end of the list.
func (c Cursor) Slice() ident.Slice {
	if len(c) < 2 {
		return ident.Slices
	}
	return ident.Slice(binary.BigEndian.Uint16(c))
}
