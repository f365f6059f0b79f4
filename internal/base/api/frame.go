package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// FrameType is the Content-Type of a [Batch] in binary, and of its [BatchResults]. A frame only
// says where each field is. What a field may be is judged as it is for JSON, by the same code.
//
//	sends   = count, count × (type, key, message, id, after, body)
//	results = count, count × (0 or 1 for a duplicate, and 4 more if the reply is erased, position, token, taken_in, reply | 2, error)
//
// Numbers are unsigned varints, and every other field is its length and its bytes. Bodies, replies and errors are JSON.
const FrameType = "application/vnd.keelhaul.batch.v1"

const (
	frameApplied = iota
	frameDuplicate
	frameError

	frameErased = 4 // is added to either of the first two
)

// BeginFrame starts one of so many sends or results.
func BeginFrame(frame []byte, count int) []byte { return binary.AppendUvarint(frame, uint64(count)) }

func appendField[T ~string | ~[]byte](frame []byte, field T) []byte {
	return append(binary.AppendUvarint(frame, uint64(len(field))), field...)
}

// AppendFrame adds a send, with one predecessor at most and no trace.
func (s *Send) AppendFrame(frame []byte) []byte {
	for _, text := range [...]string{s.Type, s.Key, s.Message, s.ID, s.After} {
		frame = appendField(frame, text)
	}
	return appendField(frame, s.Body)
}

// AppendFrame adds a result but for the bytes of its last field, which it returns, so that a large reply need not be copied.
func (r *Result) AppendFrame(frame []byte) (_, last []byte) {
	if r.Err != nil {
		frame = append(frame, frameError)
		last, _ = Encode(r.Err) // strings and numbers always encode
	} else {
		if frame = append(frame, frameApplied); r.Ack.Duplicate {
			frame[len(frame)-1] = frameDuplicate
		}
		if r.Ack.Erased {
			frame[len(frame)-1] |= frameErased
		}
		for _, n := range [...]uint64{uint64(r.Ack.Position), uint64(r.Ack.Token), r.Ack.TakenIn} {
			frame = binary.AppendUvarint(frame, n)
		}
		if last = r.Ack.Reply; len(last) == 0 {
			last = null
		}
	}
	return binary.AppendUvarint(frame, uint64(len(last))), last
}

var null = []byte("null")

// ErrBatchTooLong is for a batch in either form.
var ErrBatchTooLong = Errorf(CodeTooLarge, "a batch holds at most %d sends: split it", MaxBatchSends)

var errFrame = Errorf(CodeInvalid, "the batch is no whole frame of the type %s", FrameType)

// DecodeSends reads a frame of sends. Each has its own memory, or one message in a mailbox would keep its whole batch there.
func DecodeSends(frame []byte) ([]*Send, *Error) {
	return decodeSends(frame, func(*frameReader, *Send) {})
}

// decodeSends has rest read what follows each send's body.
func decodeSends(frame []byte, rest func(*frameReader, *Send)) ([]*Send, *Error) {
	r := frameReader{rest: frame}
	count := r.number()
	if count > MaxBatchSends {
		return nil, ErrBatchTooLong
	}
	sends, last := make([]*Send, count), new(Send)
	for i := range sends {
		last = &Send{Type: r.text(last.Type), Key: r.text(last.Key), Message: r.text(last.Message), ID: r.text(""), After: r.text(last.ID), Body: bytes.Clone(r.field())}
		sends[i] = last
		rest(&r, last)
		if r.broken {
			break
		}
	}
	if !r.ended() {
		return nil, errFrame
	}
	return sends, nil
}

// DecodeResults reads a frame that must have so many results. What it has told is void if it fails.
func DecodeResults(frame []byte, count int, tell func(int, Ack, *Error)) error {
	r := frameReader{rest: frame}
	if n := r.number(); n != uint64(count) {
		return fmt.Errorf("a batch of %d sends got %d results", count, n)
	}
	for i := range count {
		var ack Ack
		var failure *Error
		switch kind := r.number(); kind {
		case frameApplied, frameDuplicate, frameApplied | frameErased, frameDuplicate | frameErased:
			ack = Ack{Duplicate: kind&frameDuplicate != 0, Erased: kind&frameErased != 0, Position: ident.Position(r.number()), Token: ident.Token(r.number()), TakenIn: r.number(), Reply: bytes.Clone(r.field())}
			r.broken = r.broken || ack.Position == 0
		case frameError:
			failure = new(Error)
			if json.Unmarshal(r.field(), failure) != nil || !failure.Genuine(failure.Status) {
				r.broken = true
			}
		default:
			r.broken = true
		}
		tell(i, ack, failure)
	}
	if !r.ended() {
		return errors.New("the answer to a batch is no whole frame of results")
	}
	return nil
}

// frameReader gives zeros once it is broken.
type frameReader struct {
	rest   []byte
	broken bool
}

func (r *frameReader) ended() bool { return !r.broken && len(r.rest) == 0 }

func (r *frameReader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 {
		*r = frameReader{broken: true}
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *frameReader) field() (field []byte) {
	size := r.number()
	if size > uint64(len(r.rest)) {
		*r = frameReader{broken: true}
		return nil
	}
	field, r.rest = r.rest[:size], r.rest[size:]
	return field
}

// text saves a copy if the field is the likely one.
func (r *frameReader) text(likely string) string {
	if field := r.field(); string(field) != likely {
		return string(field)
	}
	return likely
}
