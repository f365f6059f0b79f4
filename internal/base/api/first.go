package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// FirstAnswer is what the message that used an id was answered. It comes with [CodeIDUnverified].
type FirstAnswer struct {
	Position ident.Position `json:"position"`
	Token    ident.Token    `json:"token"`
	// Refused says that the handler said no. There is then a Reason, and no Reply.
	Refused bool            `json:"refused,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	Reply   json.RawMessage `json:"reply,omitempty"`
	// Erased says that there was a Reply or a Reason, which has been erased since.
	Erased bool `json:"erased,omitempty"`
	// SameName says that the first message is known to have had this one's name. Only nodes see it.
	SameName bool `json:"-"`
}

// HeaderCodes lists the codes that a client knows, of those that came after its kind of client did.
const HeaderCodes = "Keelhaul-Codes"

// KnowsCode reports whether a request's sender can be given a new code. Our own clients take a code that they
// do not know for a proxy's, and would retry for ever. They show themselves by an echo or an attempt's number.
func KnowsCode(h http.Header, code Code) bool {
	return h.Get(HeaderEcho) == "" && h.Get(HeaderAttempt) == "" || strings.Contains(h.Get(HeaderCodes), string(code))
}

// Spent reports whether the code rests on a saved turn of the id, and so speaks for every attempt with it.
func (c Code) Spent() bool { return c == CodeRefused || c == CodeIDReused || c == CodeIDUnverified }

// ReplyBytes is the size of the reply that a result carries, in its acknowledgement or in its error.
func (r Result) ReplyBytes() int {
	if r.Err != nil && r.Err.First != nil {
		return len(r.Err.First.Reply)
	}
	return len(r.Ack.Reply)
}
