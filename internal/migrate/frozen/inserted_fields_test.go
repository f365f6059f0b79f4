package frozen

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"net"
	"reflect"
	"testing"
)

func fieldsToList(v any) (list []any) {
	for _, f := range reflect.ValueOf(v).Elem().Fields() {
		list = append(list, f.Addr().Interface())
	}
	return list
}

type (
	feeTuple        struct{ Cents, Tax int }
	insertedTuple   struct{ Cents, Toll, Tax int }
	prependedTuple  struct{ Toll, Cents, Tax int }
	appendedTuple   struct{ Cents, Tax, Toll int }
	defaultingTuple struct{ Toll, Cents, Tax int } // its toll is written last, and is 3 if it is not stored
)

func readList(data []byte, fields []any) error { return json.Unmarshal(data, &fields) }

func (f feeTuple) MarshalJSON() ([]byte, error)       { return json.Marshal(fieldsToList(&f)) }
func (f insertedTuple) MarshalJSON() ([]byte, error)  { return json.Marshal(fieldsToList(&f)) }
func (f prependedTuple) MarshalJSON() ([]byte, error) { return json.Marshal(fieldsToList(&f)) }
func (f appendedTuple) MarshalJSON() ([]byte, error)  { return json.Marshal(fieldsToList(&f)) }

func (f defaultingTuple) MarshalJSON() ([]byte, error) {
	return json.Marshal([]int{f.Cents, f.Tax, f.Toll})
}

func (f *feeTuple) UnmarshalJSON(data []byte) error       { return readList(data, fieldsToList(f)) }
func (f *insertedTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(f)) }
func (f *prependedTuple) UnmarshalJSON(data []byte) error { return readList(data, fieldsToList(f)) }
func (f *appendedTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(f)) }

func (f *defaultingTuple) UnmarshalJSON(data []byte) error {
	f.Toll = 3
	return readList(data, []any{&f.Cents, &f.Tax, &f.Toll})
}

func TestBugFieldInsertedInATuple(t *testing.T) {
	for _, stored := range []feeTuple{{900, 180}, {0, 180}} {
		wantFate(t, lost, stored, new(insertedTuple))
		everywhere[of[insertedTuple]](t, lost, of[feeTuple]{stored})
		everywhere[of[prependedTuple]](t, lost, of[feeTuple]{stored})
		everywhere[of[appendedTuple]](t, fits, of[feeTuple]{stored})
		everywhere[of[defaultingTuple]](t, fits, of[feeTuple]{stored})
	}
}

// lengthFirst begins its form with a magic number and a length.
type lengthFirst[V any] struct{ V V }

func (l *lengthFirst[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(l).MarshalBinary()
	return append(binary.LittleEndian.AppendUint32([]byte("kh"), uint32(len(form))), form...), err
}

func (l *lengthFirst[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(l).UnmarshalBinary(form[6:])
}

func TestBugInsertedFieldAfterAChecksum(t *testing.T) {
	wantFate(t, added, checksumFirst[toll]{toll{Owed: 9}}, new(checksumFirst[feeInTheMiddle]))
	wantFate(t, added, lengthFirst[toll]{toll{Owed: 9}}, new(lengthFirst[feeInTheMiddle]))
	for owed := range byte(5) {
		for _, note := range []string{"", "\x03", "paid"} {
			faresAfterASum[feeAtTheEnd](t, toll{owed, note})
			faresAfterASum[feeInVersion2](t, toll{owed, note})
			faresAfterASum[taggedFee](t, toll{owed, note})
			faresAfterASum[tollAndVersion](t, toll{owed, note})
		}
	}
}

func faresAfterASum[V any](t *testing.T, stored toll) {
	t.Helper()
	wantFate(t, fits, checksumFirst[toll]{stored}, new(checksumFirst[V]))
	wantFate(t, fits, lengthFirst[toll]{stored}, new(lengthFirst[V]))
}

// shortLengthFirst begins its form with a length of one byte.
type shortLengthFirst[V any] struct{ V V }

func (l *shortLengthFirst[V]) MarshalBinary() ([]byte, error) {
	form, err := (*handwritten[V])(l).MarshalBinary()
	return append([]byte{byte(len(form))}, form...), err
}

func (l *shortLengthFirst[V]) UnmarshalBinary(form []byte) error {
	return (*handwritten[V])(l).UnmarshalBinary(form[1:])
}

func TestBugInsertedFieldAfterAShortLength(t *testing.T) {
	var read shortLengthFirst[feeInTheMiddle]
	if got, _ := checkedFate(t, shortLengthFirst[toll]{toll{Owed: 9}}, &read); got == fits {
		t.Errorf("a fee is made up: %+v", read.V)
	}
}

func TestBugInsertedFieldBeforeAChecksum(t *testing.T) {
	wantFate(t, added, checksummed[toll]{toll{Owed: 9}}, new(checksummed[feeInTheMiddle]))
}

// An optionalToll is stored as a flag and what is owed, while it has no legs. The next release has no flag, and a fee in its place.
type (
	optionalToll struct {
		Owed *byte
		Legs []struct{ Km byte }
	}
	feeForAFlag struct {
		Fee, Owed byte
		Legs      []struct{ Km byte }
	}
)

func (t *optionalToll) form() []byte     { return []byte{1, *t.Owed} }
func (t *optionalToll) read(form []byte) { t.Owed = &form[1] }
func (t *feeForAFlag) form() []byte      { return []byte{t.Fee, t.Owed} }
func (t *feeForAFlag) read(form []byte)  { t.Fee, t.Owed = form[0], form[1] }

func TestBugInsertedFieldTakesAPointersByte(t *testing.T) {
	if got, _ := checkedFate(t, handwritten[optionalToll]{optionalToll{Owed: new(byte(9))}}, new(handwritten[feeForAFlag])); got == fits {
		t.Error("a fee is made up from the flag of a pointer")
	}
}

func TestBugInsertedFieldWithinACipher(t *testing.T) {
	if got, _ := checkedFate(t, enciphered[handwritten[toll]]{handwritten[toll]{toll{Owed: 9}}}, new(enciphered[handwritten[feeInTheMiddle]])); got == fits {
		t.Error("a fee is made up from the length of a note")
	}
}

type (
	chargesTuple struct{ Fees, Taxes []int }
	tolledTuple  struct{ Fees, Tolls, Taxes []int }
)

func (c chargesTuple) MarshalJSON() ([]byte, error)     { return json.Marshal(fieldsToList(&c)) }
func (c tolledTuple) MarshalJSON() ([]byte, error)      { return json.Marshal(fieldsToList(&c)) }
func (c *chargesTuple) UnmarshalJSON(data []byte) error { return readList(data, fieldsToList(c)) }
func (c *tolledTuple) UnmarshalJSON(data []byte) error  { return readList(data, fieldsToList(c)) }

func TestBugListInsertedInATuple(t *testing.T) {
	var read tolledTuple
	if got, _ := checkedFate(t, chargesTuple{[]int{900}, []int{180}}, &read); got == fits {
		t.Errorf("the taxes are read as tolls: %+v", read)
	}
}

// A peerList writes each address after its length.
type peerList struct{ peers [2]net.IP }

func (p *peerList) MarshalBinary() (form []byte, _ error) {
	for _, ip := range p.peers {
		form = append(append(form, byte(len(ip))), ip...)
	}
	return form, nil
}

func (p *peerList) UnmarshalBinary(form []byte) error {
	for i := range p.peers {
		if size := int(form[0]); size > 0 {
			p.peers[i] = bytes.Clone(form[1:][:size])
		}
		form = form[1+form[0]:]
	}
	return nil
}

// A peerListAfterAFee has had a byte inserted. It takes a form that has ended for zeros.
type peerListAfterAFee struct {
	Fee   uint8
	peers [2]net.IP
}

func (p *peerListAfterAFee) MarshalBinary() ([]byte, error) {
	form, err := (&peerList{p.peers}).MarshalBinary()
	return append([]byte{p.Fee}, form...), err
}

func (p *peerListAfterAFee) UnmarshalBinary(form []byte) error {
	var read peerList
	form = append(bytes.Clone(form), make([]byte, 600)...)
	err := read.UnmarshalBinary(form[1:])
	p.Fee, p.peers = form[0], read.peers
	return err
}

func TestBugShiftedReaderMovesAnAddress(t *testing.T) {
	wantFate(t, lost, peerList{[2]net.IP{nil, {10, 1, 2}}}, new(peerListAfterAFee))
}

// A countingTuple tells its two forms apart by their lengths.
type countingTuple struct{ Cents, Toll, Tax int }

func (f countingTuple) MarshalJSON() ([]byte, error) { return json.Marshal(fieldsToList(&f)) }

func (f *countingTuple) UnmarshalJSON(data []byte) error {
	var elements []int
	if err := json.Unmarshal(data, &elements); err == nil && len(elements) == 2 {
		return readList(data, []any{&f.Cents, &f.Tax})
	}
	return readList(data, fieldsToList(f))
}

func TestBugTupleThatEndsInZeroIsRefused(t *testing.T) {
	everywhere[of[countingTuple]](t, fits, of[feeTuple]{feeTuple{900, 0}})
	everywhere[of[insertedTuple]](t, fits, of[feeTuple]{feeTuple{900, 0}})
	everywhere[of[prependedTuple]](t, lost, of[feeTuple]{feeTuple{900, 0}})
	// One tuple that is read rightly vouches for no other.
	wantFate(t, lost, of[[]feeTuple]{[]feeTuple{{900, 0}, {900, 180}}}, new(of[[]insertedTuple]))
}
