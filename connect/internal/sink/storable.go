package sink

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Whoever may send a message can put things in a key or a state that PostgreSQL
// has no way to store. They must not stop the table for all other actors.

// maxDigits is the most that PostgreSQL's numbers have after the point. They may have more before it.
const maxDigits = 16383

// storableKey writes a key that has a NUL in hex. The padding makes that longer than any real key, so it is no other actor's.
func storableKey(key string) string {
	if !strings.Contains(key, "\x00") {
		return key
	}
	return fmt.Sprintf(`\x%-*x`, ident.MaxKeyBytes, key)
}

// storableJSON puts U+FFFD for a NUL and for what is not Unicode, and quotes a number that is too long.
func storableJSON(state []byte) []byte {
	var out bytes.Buffer
	from, to := jsontext.NewDecoder(bytes.NewBuffer(state), asGiven), jsontext.NewEncoder(&out, asGiven)
	for token, err := from.ReadToken(); err == nil; token, err = from.ReadToken() {
		if token.Kind() == '"' || token.Kind() == '0' && tooLong(token.String()) {
			token = jsontext.String(strings.ReplaceAll(token.String(), "\x00", "\uFFFD"))
		}
		_ = to.WriteToken(token) // the tokens of valid JSON, into memory
	}
	return out.Bytes()
}

func tooLong(number string) bool {
	digits, exponent, _ := strings.Cut(strings.ToLower(number), "e")
	shift, _ := strconv.ParseInt(exponent, 10, 32) // which gives the nearest if it is out of range
	return int64(len(digits))+max(shift, -shift) > maxDigits
}
