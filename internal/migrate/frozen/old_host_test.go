package frozen

import (
	"bytes"
	"encoding"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// A comparedBox has no digests. The next release appends a rate, which is 5 for earlier boxes.
type (
	comparedBox struct{ Scans byte }
	ratedBox    struct{ Scans, Daily byte }
)

func (b comparedBox) Equal(other comparedBox) bool { return b == other }
func (b ratedBox) Equal(other ratedBox) bool       { return b == other }

func (b *comparedBox) form() []byte     { return []byte{b.Scans} }
func (b *comparedBox) read(form []byte) { b.Scans = form[0] }
func (b *ratedBox) form() []byte        { return []byte{b.Scans, b.Daily} }
func (b *ratedBox) read(form []byte)    { *b = ratedBox{form[0], append(form, 5)[1]} }

func (b *comparedBox) MarshalBinary() ([]byte, error)    { return b.form(), nil }
func (b *comparedBox) UnmarshalBinary(form []byte) error { b.read(form); return nil }
func (b *ratedBox) MarshalBinary() ([]byte, error)       { return b.form(), nil }
func (b *ratedBox) UnmarshalBinary(form []byte) error    { b.read(form); return nil }

func TestBugEqualLetsAnOldHostEraseAZero(t *testing.T) {
	wantFate(t, added, ratedBox{1, 0}, new(comparedBox))
	wantFate(t, added, handwritten[ratedBox]{ratedBox{1, 0}}, new(handwritten[comparedBox]))
	wantFate(t, fits, comparedBox{1}, new(ratedBox))
}

// An insuredStatus is a paidStatus with a class of insurance, in spare bits.
type (
	paidStatus    struct{ Paid bool }
	insuredStatus struct {
		Paid    bool
		Insured uint8 `json:"-"`
	}
)

func (s paidStatus) MarshalBinary() ([]byte, error)     { return []byte{byte(bitIf(s.Paid, 1))}, nil }
func (s *paidStatus) UnmarshalBinary(form []byte) error { s.Paid = form[0]&1 != 0; return nil }

func (s insuredStatus) MarshalBinary() ([]byte, error) {
	return []byte{byte(bitIf(s.Paid, 1)) | s.Insured<<1}, nil
}

func (s *insuredStatus) UnmarshalBinary(form []byte) error {
	s.Paid, s.Insured = form[0]&1 != 0, form[0]>>1
	return nil
}

func TestBugOldHostErasesABitWithinAGob(t *testing.T) {
	wantFate(t, added, gobbed[of[insuredStatus]]{of[insuredStatus]{insuredStatus{true, 2}}}, new(gobbed[of[paidStatus]]))
	wantFate(t, fits, gobbed[of[insuredStatus]]{of[insuredStatus]{insuredStatus{Paid: true}}}, new(gobbed[of[paidStatus]]))
}

// withheld has a field that gob stores, and readers are not shown.
type withheld[T any] struct {
	Credit T `json:"-"`
}

type frozenCredit struct{ Days int }

func TestBugOldHostErasesAHiddenPointerToZero(t *testing.T) {
	gob.Register(frozenCredit{})
	oldHostWith(t, added, &of[int]{})
	oldHostWith(t, added, []of[int]{{}})
	oldHostWith(t, added, map[of[int]]of[int]{{}: {}})
	oldHostWith[any](t, added, frozenCredit{})
	oldHostWith(t, fits, (*of[int])(nil))
	oldHostWith(t, fits, of[int]{})
}

func oldHostWith[Gained any](t *testing.T, want int, gained Gained) {
	t.Helper()
	type later = withheld[ownedBy[int, Gained]]
	wantFate(t, want, gobbed[later]{later{ownedBy[int, Gained]{900, gained}}}, new(gobbed[withheld[of[int]]]))
}

// shortForm reads its own byte, and passes over any that follow.
type shortForm struct{ Owed byte }

func (s *shortForm) MarshalBinary() ([]byte, error)    { return []byte{s.Owed}, nil }
func (s *shortForm) UnmarshalBinary(form []byte) error { s.Owed = form[0]; return nil }

// longForm has gained a fee, which is 3 where the form ends before it.
type longForm struct{ Owed, Fee byte }

func (l *longForm) MarshalBinary() ([]byte, error) { return []byte{l.Owed, l.Fee}, nil }

func (l *longForm) UnmarshalBinary(form []byte) error {
	form = append(form, 3)
	*l = longForm{form[0], form[1]}
	return nil
}

// sparingForm leaves a zero out.
type sparingForm longForm

func (s *sparingForm) MarshalBinary() ([]byte, error) {
	return []byte{s.Owed, s.Fee}[:1+min(s.Fee, 1)], nil
}

func (s *sparingForm) UnmarshalBinary(form []byte) error {
	return (*longForm)(s).UnmarshalBinary(append(form, 0))
}

func TestBugOldHostErasesAZeroAtTheEndOfAForm(t *testing.T) {
	type fields longForm
	wantFate(t, added, longForm{9, 0}, new(shortForm))
	wantFate(t, fits, sparingForm{9, 0}, new(shortForm))
	wantFate(t, fits, shortForm{9}, new(longForm))
	wantFate(t, fits, gobbed[fields]{fields{Owed: 9}}, new(gobbed[struct{ Owed byte }]))
}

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

func TestBugOldHostErasesFieldOfAnotherPackage(t *testing.T) {
	taxed := money.NewGross(900, 180)
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{taxed}}, new(gobbed[of[money.Net]]))
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 900)}}, new(gobbed[of[money.Net]]))
	wantFate(t, added, gobbed[of[money.Gross]]{of[money.Gross]{taxed}}, new(gobbed[of[money.Cached]]))
	wantFate(t, added, gobbed[map[string][]*money.Gross]{map[string][]*money.Gross{"k": {{}, &taxed}}}, new(gobbed[map[string][]*money.Net]))

	// Nothing is lost by these.
	wantFate(t, fits, gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 0)}}, new(gobbed[of[money.Net]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{money.NewNet(900)}}, new(gobbed[of[money.Gross]]))
	wantFate(t, fits, gobbed[of[money.Net]]{of[money.Net]{money.NewNet(900)}}, new(gobbed[of[money.Renamed]]))
	wantFate(t, fits, gobbed[of[money.Cached]]{of[money.Cached]{money.NewCached(900)}}, new(gobbed[of[money.Net]]))
}

func TestOldHostKeepsAFieldBesideALock(t *testing.T) {
	type (
		before struct {
			_     sync.Mutex
			Cents int
		}
		after struct {
			_          sync.Mutex
			Cents, Tax int
		}
	)
	wantFate(t, added, gobbed[of[*after]]{of[*after]{&after{Cents: 900, Tax: 180}}}, new(gobbed[of[*before]]))
	wantFate(t, fits, gobbed[of[*after]]{of[*after]{&after{Cents: 900}}}, new(gobbed[of[*before]]))
	wantFate(t, fits, gobbed[of[*before]]{of[*before]{&before{Cents: 900}}}, new(gobbed[of[*after]]))
}

func TestOldHostKeepsAFieldThatReadersAreNotShown(t *testing.T) {
	type (
		before struct{ Cents int }
		after  struct {
			Cents int
			PIN   string `json:"-"`
		}
	)
	wantFate(t, added, gobbed[after]{after{900, "1234"}}, new(gobbed[before]))
	wantFate(t, fits, gobbed[after]{after{Cents: 900}}, new(gobbed[before]))
	wantFate(t, fits, gobbed[before]{before{900}}, new(gobbed[after]))
}

func TestHandwrittenFormIsNoGob(t *testing.T) {
	if size := gobValueBytes([]byte("\x03\x01\x00\x07\x04paid")); size != 0 {
		t.Errorf("two fields with their lengths pass for a gob with %d bytes of values", size)
	}
}

// A laneFee has no digest. Its key gains a field in each of two later releases.
type (
	laneFee     struct{ Cents, Currency int }
	portLane    struct{ Port int }
	carrierLane struct{ Port, Carrier int }
	foreignLane struct{ Port, Currency int }
)

func (f laneFee) Equal(other laneFee) bool     { return f == other }
func (f laneFee) MarshalText() ([]byte, error) { return fmt.Append(nil, f.Cents), nil }

func (l portLane) MarshalText() ([]byte, error)    { return fmt.Append(nil, l.Port), nil }
func (l carrierLane) MarshalText() ([]byte, error) { return fmt.Append(nil, l.Port, l.Carrier), nil }
func (l foreignLane) MarshalText() ([]byte, error) { return fmt.Append(nil, l.Port, l.Currency), nil }

// zipped is a gob that cannot be known for one, as when it is compressed.
type zipped[T any] gobbed[T]

func (p *zipped[T]) MarshalBinary() ([]byte, error) {
	form, err := (*gobbed[T])(p).MarshalBinary()
	return append(bytes.Repeat([]byte{0}, 2*maxGobHeader), form...), err
}

func (p *zipped[T]) UnmarshalBinary(form []byte) error {
	return (*gobbed[T])(p).UnmarshalBinary(form[2*maxGobHeader:])
}

func TestBugOldHostMergesKeysOfAGobMap(t *testing.T) {
	type (
		byPort     = map[portLane]laneFee
		byCarrier  = map[carrierLane]laneFee
		byCurrency = map[foreignLane]laneFee
	)
	fees := byCarrier{{1, 1}: {900, 1}, {1, 2}: {400, 1}}
	wantFate(t, added, gobbed[byCarrier]{fees}, new(gobbed[byPort]))
	wantFate(t, added, zipped[byCarrier]{fees}, new(zipped[byPort]))
	wantFate(t, added, gobbed[byCurrency]{byCurrency{{1, 1}: {900, 1}}}, new(gobbed[byPort]))

	wantFate(t, fits, gobbed[byCarrier]{byCarrier{{1, 0}: {900, 1}}}, new(gobbed[byPort]))
	wantFate(t, fits, gobbed[byPort]{byPort{{1}: {900, 1}}}, new(gobbed[byCarrier]))
	wantFate(t, fits, zipped[byPort]{byPort{{1}: {900, 1}}}, new(zipped[byCarrier]))
}

func TestBugOldHostPadsAList(t *testing.T) {
	everywhere[of[[3]int]](t, added, of[[]int]{[]int{500, 400}})
	everywhere[of[[3]int]](t, added, of[[]int]{[]int{}})
	everywhere[of[[3]int]](t, added, of[any]{[]any{500.0}})
	everywhere[of[[3]int]](t, added, of[json.RawMessage]{[]byte("[500]")})
	everywhere[of[[]*[2]int]](t, added, of[[][]int]{[][]int{{1, 2}, {3}}})
	everywhere[of[[3]int]](t, added, omitting[[]int]{})
	everywhere[omitting[[3]int]](t, added, omitting[[]int]{})
	everywhere[zeroless[[2]int]](t, added, zeroless[[]int]{[]int{0, 0}})
	everywhere[zeroless[[2]int]](t, added, zeroless[*[2]int]{})
	if got, _ := fate(t, of[[]int]{}, new(of[[3]int])); got == fits {
		t.Error("a nil list is read as three zeros")
	}

	everywhere[of[[3]int]](t, fits, of[[]int]{[]int{500, 400, 0}})
	everywhere[zeroless[[3]int]](t, fits, zeroless[[]int]{})
	everywhere[of[[]int]](t, fits, of[[2]int]{[2]int{500, 0}})
	everywhere[of[[3]int]](t, fits, of[[2]int]{[2]int{500, 400}}) // as when a struct gains a field
}

func TestBugOldHostPrunesAMap(t *testing.T) {
	type (
		sparse struct {
			Customs int `json:"customs,omitempty"`
			Storage int `json:"storage,omitempty"`
		}
		full struct {
			Customs int `json:"customs"`
			Storage int `json:"storage"`
		}
		rates = map[string]int
	)
	waived, unset := rates{"customs": 0, "storage": 5}, rates{"storage": 5}
	everywhere[of[sparse]](t, added, of[rates]{waived})
	everywhere[of[sparse]](t, added, of[any]{map[string]any{"customs": 0.0}})
	everywhere[of[of[sparse]]](t, added, of[json.RawMessage]{[]byte(`{"V":{"customs":0}}`)})
	everywhere[of[full]](t, added, of[rates]{unset})
	everywhere[of[full]](t, added, omitting[rates]{})
	everywhere[zeroless[full]](t, added, zeroless[rates]{rates{"customs": 0, "storage": 0}})
	wantFate(t, added, of[rates]{waived}, new(of[own[sparse]]))
	wantFate(t, added, of[rates]{unset}, new(of[own[full]]))

	everywhere[of[sparse]](t, fits, of[rates]{unset})
	everywhere[of[full]](t, fits, of[rates]{waived})
	everywhere[of[rates]](t, fits, of[sparse]{sparse{Storage: 5}})
	wantFate(t, fits, of[rates]{unset}, new(of[own[sparse]]))
}

// An indexedList is written as its elements.
type indexedList[T any] struct {
	elements []T
	index    map[string]int
}

func (l indexedList[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(l.elements) }
func (l *indexedList[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &l.elements) }

func TestBugOldHostPadsAListBesideACache(t *testing.T) {
	stored := indexedList[of[[]int]]{elements: []of[[]int]{{[]int{7}}}, index: map[string]int{}}
	if got, _ := checkedFate(t, of[indexedList[of[[]int]]]{stored}, new(of[indexedList[of[[3]int]]])); got == fits {
		t.Error("an old host pads a list")
	}
}
