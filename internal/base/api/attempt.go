package api

import (
	"hash/fnv"
	"strconv"
	"strings"
)

// HeaderAttempt carries an [Attempt].
const HeaderAttempt = "Keelhaul-Attempt"

// HeaderDoubt says for how many whole seconds each send of a request has been in doubt, in their order and with commas
// between them. It is 0 for one that is not. In a batch of JSON, a single number is for all.
// Nodes of earlier releases pass it over.
const HeaderDoubt = "Keelhaul-Doubt-Seconds"

// Attempt says which request of which client a send came in, so that a copy which
// has been lying in a paused node can be told from one that is sent anew. It may be zero.
type Attempt struct {
	Sender string // drawn by the client, for its lifetime
	Number uint64 // rises with each request
	// Settle asks that if a send's handler fails, or is too old for its actor, or its body does not fit, the sender's
	// copies of it up to this request are barred for good. The error then says so: see [Error.Settled].
	Settle bool
}

const (
	maxSenderBytes = 64
	settleWord     = " settle"
)

func (a Attempt) String() string {
	text := a.Sender + " " + strconv.FormatUint(a.Number, 10)
	if a.Settle {
		text += settleWord
	}
	return text
}

// requestBits of a stamped request are its own, and tell it from the other sends of its attempt.
const requestBits = 24

// Stamp puts the attempt into the number that was drawn for one of its sends, and that the send's receipt will keep.
// It leaves 0, which is no request.
func (a Attempt) Stamp(request uint64) uint64 {
	if a.Number == 0 || request == 0 {
		return request
	}
	return a.base() + a.Number<<requestBits + request&(1<<requestBits-1)
}

// Earlier is the number of the sender's attempt that stamped a request, or 0 if none up to this one has.
// Another sender's passes for a given number once in 2^40.
func (a Attempt) Earlier(request uint64) uint64 {
	if a.Number == 0 {
		return 0
	} else if number := (request - a.base()) >> requestBits; number <= a.Number {
		return number
	}
	return 0
}

func (a Attempt) base() uint64 {
	sum := fnv.New64a()
	sum.Write([]byte(a.Sender))
	return sum.Sum64()
}

// ParseAttempt is the inverse of String. An empty text is no attempt.
func ParseAttempt(text string) (a Attempt, _ *Error) {
	if text == "" {
		return a, nil
	}
	text, a.Settle = strings.CutSuffix(text, settleWord)
	sender, number, _ := strings.Cut(text, " ")
	n, err := strconv.ParseUint(number, 10, 64)
	if a.Sender, a.Number = sender, n; err != nil || n == 0 || len(sender) > maxSenderBytes || !ValidID(sender) {
		return Attempt{}, Errorf(CodeInvalid, `%s must be a name of up to %d bytes, a space, a number from 1, and perhaps %q`, HeaderAttempt, maxSenderBytes, settleWord)
	}
	return a, nil
}

// ErrOutlivedID answers a repeat that its actor might take for a new message.
var ErrOutlivedID = Errorf(CodeExpired, "this message has been in doubt for about as long as the cluster remembers its id, "+
	"so it is not tried again: it may have been applied, and to send it anew could apply it twice")
