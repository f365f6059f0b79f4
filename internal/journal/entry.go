package journal

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// An entry is a [pb.Entry] on the wire, but its turns are never in memory as one. Protocol Buffers take a
// message's fields in any order. So each turn is encoded as it is taken, an entry is those bytes and then its
// other fields, and a replica reads the turns where they lie. Entries of every release are read alike.

// The numbers of Entry.turns, Turn.actor and Turn.writes, in journal.proto.
const turnsField, actorField, writesField protowire.Number = 6, 1, 9

// appendTurn adds a turn of that size to an entry's bytes, and says how many it took.
func appendTurn(to *codec.Buffer, t *pb.Turn, size int) int {
	field := to.Extend(sizeInEntry(size))
	head := protowire.AppendVarint(protowire.AppendTag(field[:0], turnsField, protowire.BytesType), uint64(size))
	_, _ = t.MarshalToSizedBufferVT(field[len(head):]) // see [codec.Encode]
	return len(field)
}

// decodeAround gives each field of a number to one function, and all the rest of the message to the other.
func decodeAround(data []byte, number protowire.Number, field, rest func([]byte) error) error {
	for len(data) > 0 {
		before, value, after, err := codec.CutField(data, number)
		if len(before) > 0 {
			err = rest(before)
		}
		if err == nil && value != nil {
			err = field(value)
		}
		if err != nil {
			return err
		}
		data = after
	}
	return nil
}

// entryReader reads entries with no copy and no allocation for a turn.
type entryReader struct {
	turns  [][]byte
	turn   pb.Turn
	writes []*pb.Write // to be used again
}

// maxKeptWrites is more than most turns have.
const maxKeptWrites = 16

// open decodes all of an entry but its turns, which it only finds.
func (r *entryReader) open(command []byte, e *pb.Entry) error {
	return decodeAround(command, turnsField, func(turn []byte) error {
		r.turns = append(r.turns, turn)
		return nil
	}, e.UnmarshalVTUnsafe)
}

// read returns one of the turns, which is valid until the next call. Its bytes are the entry's.
func (r *entryReader) read(i int) (*pb.Turn, error) {
	r.turn = pb.Turn{}
	n := 0
	err := decodeAround(r.turns[i], writesField, func(write []byte) error {
		if n == len(r.writes) {
			r.writes = append(r.writes, new(pb.Write))
		}
		w := r.writes[n]
		*w, n = pb.Write{}, n+1
		return w.UnmarshalVTUnsafe(write)
	}, r.turn.UnmarshalVTUnsafe)
	r.turn.Writes = r.writes[:n]
	return &r.turn, err
}

// close lets go of the entry.
func (r *entryReader) close() {
	clear(r.turns)
	if r.turns, r.turn = r.turns[:0], (pb.Turn{}); len(r.writes) > maxKeptWrites {
		r.writes = nil
	}
	for _, w := range r.writes {
		*w = pb.Write{}
	}
}
