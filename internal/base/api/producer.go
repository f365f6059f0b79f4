package api

import (
	"strconv"
	"strings"
)

// Producer is one owner of a stream of sends that changes hands, such as a partition of a topic. Once an actor
// has taken a send of a later owner, it takes no new one of an earlier owner. The zero value stands for none.
type Producer struct {
	Stream uint64
	Epoch  uint64 // rises from each owner to the next, and is never zero
}

// HeaderProducer has the [Producer] of a request's sends. In a batch, a send's field "producer" goes before it.
const HeaderProducer = "Keelhaul-Producer"

// ProducerVersion is the first cluster version in which every node heeds a [Producer].
const ProducerVersion = 12

// ErrProducerFenced answers a send of an earlier owner.
var ErrProducerFenced = Errorf(CodeConflict, "the actor has taken a message from a later epoch of this producer, so this copy is not applied")

func (p Producer) String() string {
	return strconv.FormatUint(p.Stream, 16) + "-" + strconv.FormatUint(p.Epoch, 16)
}

// ParseProducer is the inverse of [Producer.String], and takes "" for none.
func ParseProducer(text string) (Producer, *Error) {
	if text == "" {
		return Producer{}, nil
	}
	first, second, _ := strings.Cut(text, "-")
	stream, err1 := strconv.ParseUint(first, 16, 64)
	epoch, err2 := strconv.ParseUint(second, 16, 64)
	if err1 != nil || err2 != nil || epoch == 0 {
		return Producer{}, Errorf(CodeInvalid, "a producer must be STREAM-EPOCH: two hexadecimal numbers of 64 bits, the second above 0")
	}
	return Producer{stream, epoch}, nil
}
