package api

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// ChainsType is [FrameType] for a client that keeps several chains of an actor under way. Each send has more fields:
//
//	send = type, key, message, id, after, body, source, more, and unless that is empty: attempt, place
//
// Source has its producer, if any, and from [RetriesVersion] on it may go on with a line feed and [Send.Retries].
// More is the rest of what it comes after, with a line feed between the ids. Attempt and place are a [Sent].
// The answer is a frame of results, or of [EarlyType].
const ChainsType = "application/vnd.keelhaul.batch.v2"

// ChainsVersion is the first cluster version in which every node takes [ChainsType].
const ChainsVersion = 13

// ChainedRoutes is [Routes] as a node gives them.
type ChainedRoutes struct {
	Routes
	// Chains says that every node takes [ChainsType].
	Chains bool `json:"chains,omitempty"`
}

// EarlyType is an answer that comes in parts, so that no send waits for the slowest of its batch.
//
//	answer = any number of parts, an empty field, late headers, the frame of the other sends' results
//	part   = a field with some (place, position, token, reply), each of a send that has taken its turn
//
// The late headers are a field too, in the form of a URL's query. They are those that depend on all the results.
const EarlyType = "application/vnd.keelhaul.early.v1"

const (
	// MaxChainedAfter takes the place of [MaxAfter] in a frame of [ChainsType].
	MaxChainedAfter = 1024
	// MaxFrameAfter is the most ids that all the sends of such a frame have in "more".
	MaxFrameAfter = 16 * MaxChainedAfter
	// MaxEarlyReply is the longest in a part of an answer of [EarlyType].
	MaxEarlyReply = 1 << 10
)

// Sent says where a client has sent the message that another names first: in which of its attempts, and at which place
// from 0. That copy came after all else that the other names. So if it took its turn, the rest need not be looked up.
type Sent struct {
	Attempt uint64 // zero if the client does not say
	Place   uint64
}

// RequestAt is the [Send.Request], before its stamp, of the send at that place in a frame of [ChainsType].
func RequestAt(place uint64) uint64 { return place + 1 }

// AppendChained adds a send to a frame of [ChainsType].
func (s *Send) AppendChained(frame []byte) []byte {
	frame = s.AppendFrame(frame)
	source := ""
	if s.Producer != (Producer{}) {
		source = s.Producer.String()
	}
	if s.Retries != "" {
		source += "\n" + s.Retries
	}
	frame = appendField(frame, source)
	frame = appendField(frame, strings.Join(s.MoreAfter, "\n"))
	if len(s.MoreAfter) == 0 {
		return frame
	}
	return binary.AppendUvarint(binary.AppendUvarint(frame, s.AfterSent.Attempt), s.AfterSent.Place)
}

// DecodeChains is [DecodeSends] for [ChainsType].
func DecodeChains(frame []byte) ([]*Send, *Error) {
	named, source, producer, retries := 0, "", Producer{}, ""
	return decodeSends(frame, func(r *frameReader, s *Send) {
		if text := r.text(source); text != source {
			var bad *Error
			source = text
			text, retries, _ = strings.Cut(text, "\n")
			producer, bad = ParseProducer(text)
			r.broken = r.broken || bad != nil
		}
		s.Producer, s.Retries = producer, retries
		more := r.field()
		if len(more) == 0 {
			return
		}
		count := 1 + bytes.Count(more, []byte("\n"))
		named += count
		s.AfterSent = Sent{r.number(), r.number()}
		if s.After == "" || count >= MaxChainedAfter || named > MaxFrameAfter || s.AfterSent.Place >= MaxBatchSends {
			r.broken = true
			return
		}
		s.MoreAfter = strings.Split(string(more), "\n")
	})
}

// FitsEarly reports whether a part of an answer of [EarlyType] can carry all that an acknowledgement says.
func FitsEarly(ack Ack) bool {
	return !ack.Duplicate && !ack.Erased && ack.TakenIn == 0 && len(ack.Reply) <= MaxEarlyReply
}

// AppendEarly adds to such a part an acknowledgement that [FitsEarly].
func AppendEarly(field []byte, place int, ack Ack) []byte {
	for _, n := range [...]uint64{uint64(place), uint64(ack.Position), uint64(ack.Token)} {
		field = binary.AppendUvarint(field, n)
	}
	if len(ack.Reply) == 0 {
		return appendField(field, null)
	}
	return appendField(field, ack.Reply)
}

// EndEarly returns what stands between the last part and the frame.
func EndEarly(h http.Header) []byte {
	late := url.Values{}
	for _, name := range [...]string{HeaderQueue, HeaderRetry, "Retry-After", HeaderHosts, HeaderHosting} {
		if h[name] != nil {
			late[name] = h[name]
		}
	}
	return appendField([]byte{0}, late.Encode())
}

// EarlyAck is one of a part.
type EarlyAck struct {
	Place int
	Ack
}

// ReadEarly gives take each part of an answer to so many sends, as it comes. It stops at the frame.
func ReadEarly(answer *bufio.Reader, sends int, take func([]EarlyAck)) (late http.Header, _ error) {
	taken := make([]bool, sends)
	for {
		part, err := readField(answer)
		if err != nil {
			return nil, err
		} else if len(part) == 0 {
			break
		}
		var acks []EarlyAck
		for r := (frameReader{rest: part}); len(r.rest) > 0; {
			place := r.number()
			ack := Ack{Position: ident.Position(r.number()), Token: ident.Token(r.number()), Reply: bytes.Clone(r.field())}
			if r.broken || place >= uint64(sends) || taken[place] || ack.Position == 0 {
				return nil, errEarly
			}
			acks, taken[place] = append(acks, EarlyAck{int(place), ack}), true
		}
		take(acks)
	}
	query, err := readField(answer)
	values, _ := url.ParseQuery(string(query)) // they are only advice
	return http.Header(values), err
}

var errEarly = errors.New("the early answers to a batch are malformed")

func readField(r *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	} else if size > 2*MaxBatchSends*MaxEarlyReply {
		return nil, errEarly
	}
	field := make([]byte, size)
	_, err = io.ReadFull(r, field)
	return field, err
}
