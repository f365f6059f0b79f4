package frozen

import (
	"encoding"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"strconv"
	"testing"
)

// after has the form of a V after that of a W, which has its length in 4 bytes.
type after[W, V any] struct {
	First W
	V     V
}

func (a *after[W, V]) MarshalBinary() ([]byte, error) {
	first, err := any(&a.First).(encoding.BinaryMarshaler).MarshalBinary()
	return append(append(binary.BigEndian.AppendUint32(nil, uint32(len(first))), first...), any(&a.V).(fieldsWithForm).form()...), err
}

func (a *after[W, V]) UnmarshalBinary(form []byte) error {
	end := 4 + binary.BigEndian.Uint32(form)
	any(&a.V).(fieldsWithForm).read(form[end:])
	return any(&a.First).(encoding.BinaryUnmarshaler).UnmarshalBinary(form[4:end])
}

// fareAfter is [wantFate] for a toll after a struct that has grown, and after a gob that is described anew. Each is a state, and within one.
func fareAfter[V any](t *testing.T, want int, stored toll) {
	t.Helper()
	type twin toll
	grown := after[handwritten[toll], toll]{handwritten[toll]{toll{5, "Oslo"}}, stored}
	wantFate(t, want, grown, new(after[handwritten[feeAtTheEnd], V]))
	wantFate(t, want, gobbed[[]after[handwritten[toll], toll]]{[]after[handwritten[toll], toll]{grown}}, new(gobbed[[]after[handwritten[feeAtTheEnd], V]]))
	described := after[gobbed[toll], toll]{gobbed[toll]{toll{5, "Oslo"}}, stored}
	wantFate(t, want, described, new(after[gobbed[twin], V]))
	wantFate(t, want, gobbed[[]after[gobbed[toll], toll]]{[]after[gobbed[toll], toll]{described}}, new(gobbed[[]after[gobbed[twin], V]]))
}

func TestGainedFieldIsPlacedAfterAChangedForm(t *testing.T) {
	fareAfter[feeInTheMiddle](t, added, toll{Owed: 9})
	for owed := range byte(5) {
		for _, note := range []string{"", "\x03", "paid"} {
			fareAfter[feeAtTheEnd](t, fits, toll{owed, note})
			fareAfter[feeInVersion2](t, fits, toll{owed, note})
			fareAfter[taggedFee](t, fits, toll{owed, note})
		}
	}
}

// checksumFirst begins its form with a checksum.
type checksumFirst[V any] struct{ V V }

func (c *checksumFirst[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(c).MarshalBinary()
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(form)), form...), err
}

func (c *checksumFirst[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(c).UnmarshalBinary(form[4:])
}

// Some bytes of two checksums or ciphers are the same by chance, which must not place a field.
func TestGainedDefaultIsNotRefusedByChance(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		stored := toll{byte(r.Uint32()), strconv.Itoa(r.IntN(1000))[1:]}
		wantFate(t, fits, checksummed[toll]{stored}, new(checksummed[feeAtTheEnd]))
		wantFate(t, fits, checksumFirst[toll]{stored}, new(checksumFirst[feeAtTheEnd]))
		wantFate(t, fits, enciphered[handwritten[toll]]{handwritten[toll]{stored}}, new(enciphered[handwritten[feeAtTheEnd]]))
	}
}

// A version in a nested form may be that of the outer one.
type (
	firstHead  struct{ Port byte }
	secondHead struct{ Port, Dock byte }
)

func (h *firstHead) form() []byte     { return []byte{1, h.Port} }
func (h *firstHead) read(form []byte) { h.Port = form[1] }
func (h *secondHead) form() []byte    { return []byte{2, h.Port, h.Dock} }
func (h *secondHead) read(form []byte) {
	*h = secondHead{form[1], append(form[:len(form):len(form)], 0)[2]}
}

// feeByHead has a fee in the middle if its head is of version 2.
type feeByHead after[handwritten[secondHead], feeInTheMiddle]

func (f *feeByHead) MarshalBinary() ([]byte, error) {
	return (*after[handwritten[secondHead], feeInTheMiddle])(f).MarshalBinary()
}

func (f *feeByHead) UnmarshalBinary(form []byte) error {
	err := (*after[handwritten[secondHead], feeInTheMiddle])(f).UnmarshalBinary(form)
	if form[4] == 1 {
		f.V.Fee, f.V.Note = 3, noteAt(form, 8)
	}
	return err
}

func TestGainedFieldMayFollowANestedVersion(t *testing.T) {
	wantFate(t, fits, after[handwritten[firstHead], toll]{V: toll{9, "paid"}}, new(feeByHead))
}

// A widerToll has the form of a toll, and so has no room for its cache.
type widerToll struct {
	Owed, Return int
	Note         string
}

func (t *widerToll) form() []byte { return (&toll{byte(t.Owed), t.Note}).form() }
func (t *widerToll) read(form []byte) {
	*t = widerToll{int(form[1]), 2 * int(form[1]), noteAt(form, 2)}
}

func TestEncryptedStateMayGainACacheAndWidenANumber(t *testing.T) {
	wantFate(t, fits, enciphered[handwritten[toll]]{handwritten[toll]{toll{9, "paid"}}}, new(enciphered[handwritten[widerToll]]))
}
