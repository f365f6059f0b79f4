package frozen

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/gob"
	"errors"
	"net"
	"net/netip"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// unshown has a field that gob stores, and that readers do not see.
type unshown[T any] struct {
	V T `json:"-"`
}

func TestBugDashTagHidesALostGobField(t *testing.T) {
	type (
		credit  struct{ Limit, Owed int }
		renamed struct{ Limit, Debt int }
		smaller struct{ Limit int }
		larger  struct{ Limit, Owed, Paid int }
	)
	owing := gobbed[of[credit]]{of[credit]{credit{5000, 900}}}
	wantFate(t, added, owing, new(gobbed[unshown[renamed]]))
	wantFate(t, added, owing, new(gobbed[unshown[smaller]]))
	wantFate(t, added, gobbed[of[[]of[*credit]]]{of[[]of[*credit]]{[]of[*credit]{{&credit{5000, 900}}}}}, new(gobbed[unshown[[]of[*smaller]]]))

	wantFate(t, fits, owing, new(gobbed[unshown[credit]]))
	wantFate(t, fits, owing, new(gobbed[unshown[larger]]))
	wantFate(t, fits, gobbed[of[credit]]{of[credit]{credit{Limit: 5000}}}, new(gobbed[unshown[smaller]]))
}

type countedLedger struct {
	Cents []int
	count int `json:"-"`
}

type plainCountedLedger countedLedger

func (l *countedLedger) MarshalBinary() ([]byte, error) {
	return (&gobbed[plainCountedLedger]{plainCountedLedger(*l)}).MarshalBinary()
}

func (l *countedLedger) UnmarshalBinary(form []byte) error {
	err := gob.NewDecoder(bytes.NewReader(form)).Decode((*plainCountedLedger)(l))
	l.count = len(l.Cents)
	return err
}

// ownedBy is a struct in a later release, with one more field.
type ownedBy[T, Owner any] struct {
	V     T
	Owner Owner
}

func TestBugGobCannotLoseACacheAndGainAnArray(t *testing.T) {
	wantFate(t, fits, countedLedger{[]int{900}, 1}, new(ownedLedger))

	cached := gobbed[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}
	wantFate(t, fits, cached, new(gobbed[ownedBy[money.Net, [16]byte]]))
	wantFate(t, fits, cached, new(gobbed[ownedBy[money.Net, of[int]]]))
}

type ownedLedger struct {
	Cents []int
	Owner [16]byte
}

type plainOwnedLedger ownedLedger

func (l *ownedLedger) MarshalBinary() ([]byte, error) {
	return (&gobbed[plainOwnedLedger]{plainOwnedLedger(*l)}).MarshalBinary()
}

func (l *ownedLedger) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainOwnedLedger)(l))
}

// enveloped is a gob whose only field has the bytes of another.
type enveloped[T any] gobbed[T]

func (e *enveloped[T]) MarshalBinary() ([]byte, error) {
	body, err := (*gobbed[T])(e).MarshalBinary()
	form, failed := (&gobbed[of[[]byte]]{of[[]byte]{body}}).MarshalBinary()
	return form, cmp.Or(err, failed)
}

func (e *enveloped[T]) UnmarshalBinary(form []byte) error {
	var outer gobbed[of[[]byte]]
	return cmp.Or(outer.UnmarshalBinary(form), (*gobbed[T])(e).UnmarshalBinary(outer.V.V))
}

func TestBugGobInAnEnvelopeCannotLoseACache(t *testing.T) {
	later := new(enveloped[ownedBy[money.Net, string]])
	wantFate(t, fits, enveloped[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}, later)
	wantFate(t, added, enveloped[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}, later)
}

// An entryOf has an E in an interface. Its form is the E alone, as if each release had registered its own under one name.
type entryOf[E any] struct{ Entry any }

func (e *entryOf[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[E]{e.Entry.(E)}).MarshalBinary()
}

func (e *entryOf[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[E]
	err := read.UnmarshalBinary(form)
	e.Entry = read.V
	return err
}

func wantFateOfEntry[Reader, Writer any](t *testing.T, want int, entry Writer) {
	t.Helper()
	wantFate(t, want, entryOf[Writer]{entry}, new(entryOf[Reader]))
}

func TestBugGobInterfaceHidesALostAmount(t *testing.T) {
	type (
		charge  struct{ Fee laneFee }
		taxed   struct{ Fee, Tax laneFee }
		renamed struct {
			Price laneFee
			Note  string
		}
		noted struct {
			Fee  laneFee
			Note string
		}
	)
	wantFateOfEntry[charge](t, added, taxed{laneFee{900, 1}, laneFee{189, 1}})
	wantFateOfEntry[renamed](t, added, noted{laneFee{900, 1}, "paid"})
	wantFateOfEntry[ownedBy[int, int]](t, added, ownedBy[int, *int]{900, nil})

	wantFateOfEntry[charge](t, fits, taxed{Fee: laneFee{900, 1}})
	wantFateOfEntry[taxed](t, fits, charge{laneFee{900, 1}})
}

func TestEntriesOfSeveralTypesMayShareAName(t *testing.T) {
	entries := []any{ownedBy[laneFee, *int]{laneFee{900, 1}, nil}, ownedBy[int, int]{5, 0}}
	for _, entry := range entries {
		gob.RegisterName(reflect.TypeOf(entry).String(), entry)
	}
	wantFate(t, fits, gobbed[[]any]{entries}, new(gobbed[[]any]))
}

func TestBugGobRenameEmptiesLibraryValue(t *testing.T) {
	type (
		peer[T any] struct {
			Port int
			IP   T
		}
		renamed[T any] struct {
			Port    int
			Address T `json:"IP"`
		}
	)
	wantFate(t, lost, gobbed[peer[netip.Addr]]{peer[netip.Addr]{80, netip.IPv6Loopback()}}, new(gobbed[renamed[netip.Addr]]))
	wantFate(t, lost, gobbed[peer[[]net.IP]]{peer[[]net.IP]{80, []net.IP{net.IPv6loopback}}}, new(gobbed[renamed[[]net.IP]]))
	wantFate(t, fits, gobbed[peer[netip.Addr]]{peer[netip.Addr]{Port: 80}}, new(gobbed[renamed[netip.Addr]]))
}

// The name grows by as many bytes as one of these fees takes.
func TestBugGobRenameOfTheSameLengthLosesAnAmount(t *testing.T) {
	type (
		first struct {
			Visits int
			Fee    laneFee `json:"fee"`
		}
		later struct {
			Visits  int
			FeeOwed laneFee `json:"fee"`
		}
	)
	for _, cents := range []int{50, 900, 25_000, 90_000} {
		if got, _ := fate(t, gobbed[first]{first{1, laneFee{Cents: cents}}}, new(gobbed[later])); got == fits {
			t.Errorf("a fee of %d is read as 0", cents)
		}
	}
}

func TestBugGobRenameReadsNilAsZero(t *testing.T) {
	type (
		before struct {
			Cents int
			Limit *int
		}
		renamed struct{ Cents, Max int }
		shorter struct{ Cents int }
	)
	wantFate(t, added, gobbed[before]{before{Cents: 9}}, new(gobbed[renamed]))
	wantFate(t, added, gobbed[[]before]{[]before{{Cents: 9}}}, new(gobbed[[]renamed]))
	wantFate(t, fits, gobbed[before]{before{Cents: 9}}, new(gobbed[shorter]))
}

func TestBugGobStructCannotBecomeAPointer(t *testing.T) {
	wantFate(t, fits, gobbed[of[of[int]]]{of[of[int]]{of[int]{1}}}, new(gobbed[of[*of[int]]]))
	wantFate(t, fits, gobbed[of[[4]byte]]{of[[4]byte]{[4]byte{1}}}, new(gobbed[of[*[4]byte]]))
	wantFate(t, fits, gobbed[of[[4]byte]]{}, new(gobbed[of[*[4]byte]]))
	wantFate(t, fits, gobbed[[]of[int]]{[]of[int]{{1}, {}}}, new(gobbed[[]*of[int]]))

	// The way back is open for all but a nil.
	wantFate(t, fits, gobbed[of[*of[int]]]{of[*of[int]]{&of[int]{1}}}, new(gobbed[of[of[int]]]))
	wantFate(t, fits, gobbed[of[*[4]byte]]{of[*[4]byte]{&[4]byte{}}}, new(gobbed[of[[4]byte]]))
	wantFate(t, added, gobbed[of[*of[int]]]{}, new(gobbed[of[of[int]]]))
}

// neverNil reads a nil as a pointer to zero.
type neverNil[T any] gobbed[of[*T]]

func (d *neverNil[T]) MarshalBinary() ([]byte, error) { return (*gobbed[of[*T]])(d).MarshalBinary() }

func (d *neverNil[T]) UnmarshalBinary(data []byte) error {
	err := (*gobbed[of[*T]])(d).UnmarshalBinary(data)
	d.V.V = cmp.Or(d.V.V, new(T))
	return err
}

func TestNilInABinaryStateDoesNotPassForAStructThatGainedAPointer(t *testing.T) {
	wantFate(t, lost, gobbed[of[*of[int]]]{}, new(neverNil[of[int]]))
	wantFate(t, lost, gobbed[of[*[4]byte]]{}, new(neverNil[[4]byte]))
}

func TestBugGrownGobHidesALostField(t *testing.T) {
	taxed := gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}
	if got, _ := fate(t, taxed, new(gobbed[ownedBy[money.Net, [16]byte]])); got == fits {
		t.Error("a stored tax is dropped without an error")
	}
}

type deflated[T any] struct{ V T }

func (d *deflated[T]) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	w, _ := flate.NewWriter(&form, flate.BestCompression)
	err := errors.Join(gob.NewEncoder(w).Encode(&d.V), w.Close())
	return form.Bytes(), err
}

func (d *deflated[T]) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(flate.NewReader(bytes.NewReader(form))).Decode(&d.V)
}

// The name grows by as many bytes as some fee takes. Which one depends on the numbers that gob has given its types.
func TestBugRenameInACompressedGobLosesAnAmount(t *testing.T) {
	type (
		first struct {
			Visits int
			Fee    laneFee `json:"fee"`
		}
		later struct {
			Visits  int
			FeeOwed laneFee `json:"fee"`
		}
	)
	for cents := 9; cents < 1e18; cents *= 10 {
		stored := first{1, laneFee{Cents: cents}}
		if got, _ := checkedFateOf(savedAt10(t, deflated[first]{stored}), new(deflated[later])); got == fits {
			t.Errorf("in a compressed gob, a fee of %d is read as 0", cents)
		}
		if got, _ := checkedFateOf(savedAt10(t, enciphered[gobbed[first]]{gobbed[first]{stored}}), new(enciphered[gobbed[later]])); got == fits {
			t.Errorf("in an encrypted gob, a fee of %d is read as 0", cents)
		}
	}
}
