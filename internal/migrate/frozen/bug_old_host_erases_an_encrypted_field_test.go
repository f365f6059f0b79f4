package frozen

import (
	"encoding"
	"math/rand/v2"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// enciphered has the form of a V under a new key each time, which comes first.
type enciphered[V any] struct{ V V }

func withKey(key byte, data []byte) (changed []byte) {
	stream := rand.New(rand.NewPCG(uint64(key), 0))
	for _, b := range data {
		changed = append(changed, b^byte(stream.Uint32()))
	}
	return changed
}

func (e *enciphered[V]) MarshalBinary() ([]byte, error) {
	key := byte(seals.Add(1))
	form, err := any(&e.V).(encoding.BinaryMarshaler).MarshalBinary()
	return append([]byte{key}, withKey(key, form)...), err
}

func (e *enciphered[V]) UnmarshalBinary(form []byte) error {
	return any(&e.V).(encoding.BinaryUnmarshaler).UnmarshalBinary(withKey(form[0], form[1:]))
}

func TestBugOldHostErasesAnEncryptedField(t *testing.T) {
	paid := enciphered[money.Flagged]{money.NewPaid(9)}
	wantFate(t, added, paid, new(enciphered[money.Plain]))
	wantFate(t, added, gobbed[of[enciphered[money.Flagged]]]{of[enciphered[money.Flagged]]{paid}}, new(gobbed[of[enciphered[money.Plain]]]))

	// Nothing is lost by these.
	wantFate(t, fits, enciphered[money.Flagged]{}, new(enciphered[money.Plain]))
	wantFate(t, fits, enciphered[money.Plain]{}, new(enciphered[money.Flagged]))
	wantFate(t, fits, enciphered[handwritten[cachedToll]]{handwritten[cachedToll]{cachedToll{toll{Owed: 9}, 18}}}, new(enciphered[handwritten[toll]]))
}

// A cachedToll has the form of a toll.
type cachedToll struct {
	toll
	Return byte `json:"-"`
}

func (t *cachedToll) read(form []byte) { t.toll.read(form); t.Return = 2 * t.Owed }

// flaggedGob is a gob after the one byte of an H.
type flaggedGob[H any] struct {
	Head H
	Body gobbed[toll]
}

func (h *flaggedGob[H]) MarshalBinary() ([]byte, error) {
	head, _ := any(&h.Head).(encoding.BinaryMarshaler).MarshalBinary()
	body, err := h.Body.MarshalBinary()
	return append(head, body...), err
}

func (h *flaggedGob[H]) UnmarshalBinary(form []byte) error {
	_ = any(&h.Head).(encoding.BinaryUnmarshaler).UnmarshalBinary(form[:1])
	return h.Body.UnmarshalBinary(form[1:])
}

func TestOldHostKeepsAFlagBeforeAGob(t *testing.T) {
	wantFate(t, added, flaggedGob[money.Flagged]{Head: money.NewPaid(9)}, new(flaggedGob[money.Plain]))
	wantFate(t, fits, flaggedGob[money.Flagged]{}, new(flaggedGob[money.Plain]))
}
