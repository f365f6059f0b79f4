package members

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"reflect"
	"sync"
)

// Encoded is an outline as it goes with an answer, and the hash by which a reader says that it has it.
type Encoded struct {
	JSON []byte
	Hash uint64
}

var encoded sync.Map // by reflect.Type

// Encode encodes the outline of a type.
func Encode(t reflect.Type) Encoded {
	e, known := encoded.Load(t)
	if !known {
		text, _ := json.Marshal(Of(t)) // it has only names and numbers
		sum := sha256.Sum256(text)
		e, _ = encoded.LoadOrStore(t, Encoded{text, binary.BigEndian.Uint64(sum[:])})
	}
	return e.(Encoded)
}
