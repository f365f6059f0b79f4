package app

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// An exchange is a question to another actor, or a call to a service. It ends in
// one turn of the actor that began it, the sequel.
//
// Until then the sequel waits as a timer: for a question, one that is due at the
// time-out. The sequel's turn deletes that timer, and so it cannot have another.

// NewExchange draws an exchange's id, in the form of a random UUID, which is what
// services expect of an idempotency key. An id made from the actor and its
// position would come round again in another cluster, or after a restore.
// The journal replaces a call's by one that is made from its [Cause].
func NewExchange(r *rand.Rand) string { return uuid(r.Uint64(), r.Uint64()) }

func uuid(hi, lo uint64) string {
	return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", hi>>32, hi>>16&0xffff, hi&0xfff, lo>>50|0x8000, lo&(1<<48-1))
}

// Again is the id of an exchange that is begun at a position, while another with the same key is open.
func Again(key string, at ident.Position) string {
	return key + "~" + strconv.FormatUint(uint64(at), 36)
}

// KeyOf is what a service is given for an exchange.
func KeyOf(exchange string) string {
	key, _, _ := strings.Cut(exchange, "~")
	return key
}

// sequelMark is not UTF-8, so no handler can set or cancel a sequel's timer.
const sequelMark = "\xff"

// SequelTimer names the timer that holds an exchange's sequel.
func SequelTimer(exchange string) string { return sequelMark + exchange }

// ExchangeOf is the inverse of [SequelTimer]. It is empty for any other timer.
func ExchangeOf(timer string) string {
	if exchange, ok := strings.CutPrefix(timer, sequelMark); ok {
		return exchange
	}
	return ""
}

// Ending is how an exchange ended. The values are part of the disk format.
type Ending uint32

// The endings. Zero is none.
const (
	Replied Ending = iota + 1
	Refused
	TimedOut
	Unanswered // a call, whose data is then a [NoAnswer]
)

// Result is what a sequel is given.
type Result struct {
	Ending Ending
	Data   []byte // the reply as JSON, or the reason for refusing
}

// AnsweredMs is when the time-out of a question is due once its answer has come: in the year 9999.
const AnsweredMs = 253402214400_000
