package frozen

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
)

// handwritten has the fields V, and whatever form the test gives it.
type handwritten[V any] struct{ V V }

// fieldsWithForm is what each release's V is.
type fieldsWithForm interface {
	form() []byte
	read(form []byte)
}

func (h *handwritten[V]) MarshalBinary() ([]byte, error) {
	return any(&h.V).(fieldsWithForm).form(), nil
}

func (h *handwritten[V]) UnmarshalBinary(form []byte) error {
	any(&h.V).(fieldsWithForm).read(form)
	return nil
}

// A toll's form is its version, what is owed, and a note with its length + 1. Later releases add a fee, which is 3 for earlier tolls.
type (
	toll struct {
		Owed byte
		Note string
	}
	tollWithFee struct {
		Owed, Fee byte
		Note      string
	}
	feeAtTheEnd    tollWithFee
	feeInVersion2  tollWithFee
	feeInTheMiddle tollWithFee
	taggedFee      tollWithFee
	tollAndVersion struct {
		Version, Owed byte
		Note          string
	}
)

func appendNote(form []byte, note string) []byte {
	return append(append(form, byte(len(note)+1)), note...)
}

func noteAt(form []byte, at int) string {
	if at >= len(form) {
		return ""
	}
	return string(form[at+1:][:min(max(int(form[at])-1, 0), len(form)-at-1)])
}

func (t *toll) form() []byte     { return appendNote([]byte{1, t.Owed}, t.Note) }
func (t *toll) read(form []byte) { *t = toll{form[1], noteAt(form, 2)} }

func (t *tollAndVersion) form() []byte     { return appendNote([]byte{t.Version, t.Owed}, t.Note) }
func (t *tollAndVersion) read(form []byte) { *t = tollAndVersion{form[0], form[1], noteAt(form, 2)} }

func (t *feeInTheMiddle) form() []byte     { return appendNote([]byte{1, t.Owed, t.Fee}, t.Note) }
func (t *feeInTheMiddle) read(form []byte) { *t = feeInTheMiddle{form[1], form[2], noteAt(form, 3)} }

func (t *feeAtTheEnd) form() []byte { return append(appendNote([]byte{1, t.Owed}, t.Note), t.Fee) }

func (t *feeAtTheEnd) read(form []byte) {
	*t = feeAtTheEnd{form[1], append(form, 3)[2+form[2]], noteAt(form, 2)}
}

func (t *feeInVersion2) form() []byte { return appendNote([]byte{2, t.Owed, t.Fee}, t.Note) }

func (t *feeInVersion2) read(form []byte) {
	if *t = (feeInVersion2{form[1], 3, noteAt(form, 2)}); form[0] == 2 {
		(*feeInTheMiddle)(t).read(form)
	}
}

// A taggedFee is written behind a tag unless it is 3. The same release has appended a spare byte.
func (t *taggedFee) form() []byte {
	form := []byte{1, t.Owed}
	if t.Fee != 3 {
		form = append(form, 0xff, t.Fee)
	}
	return append(appendNote(form, t.Note), 0)
}

func (t *taggedFee) read(form []byte) {
	if *t = (taggedFee{form[1], 3, noteAt(form, 2)}); form[2] == 0xff {
		t.Fee, t.Note = form[3], noteAt(form, 4)
	}
}

// checksummed ends its form with a checksum.
type checksummed[V any] struct{ V V }

func (c *checksummed[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(c).MarshalBinary()
	return binary.BigEndian.AppendUint32(form, crc32.ChecksumIEEE(form)), err
}

func (c *checksummed[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(c).UnmarshalBinary(form[:len(form)-4])
}

// tollsFare is [wantFate] for a toll as a state, and within one.
func tollsFare[V any](t *testing.T, want int, stored toll) {
	t.Helper()
	own := handwritten[toll]{stored}
	wantFate(t, want, own, new(handwritten[V]))
	wantFate(t, want, gobbed[map[string][]*handwritten[toll]]{map[string][]*handwritten[toll]{"k": {&own}}}, new(gobbed[map[string][]*handwritten[V]]))
}

func TestGainedFieldMayHaveADefault(t *testing.T) {
	for owed := range byte(5) {
		for _, note := range []string{"", "\x03", "paid"} {
			tollsFare[feeAtTheEnd](t, fits, toll{owed, note})
			wantFate(t, fits, checksummed[toll]{toll{owed, note}}, new(checksummed[feeAtTheEnd]))
			wantFate(t, fits, handwritten[toll]{toll{owed, note}}, new(handwritten[feeInVersion2]))
			tollsFare[taggedFee](t, fits, toll{owed, note})
			tollsFare[tollAndVersion](t, fits, toll{owed, note})
		}
	}
	tollsFare[feeInVersion2](t, fits, toll{Owed: 9})
}

func TestGainedFieldMayNotReadAnothersBytes(t *testing.T) {
	tollsFare[feeInTheMiddle](t, added, toll{Owed: 9})
}
