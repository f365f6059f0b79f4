package frozen

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"maps"
	"reflect"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// checksums stands for that of an inner gob, which differs from one process to the next.
var checksums = 1

// A summedAccount's form does not hold its rates. That of a bargainedAccount does.
type (
	summedAccount struct {
		Cents int
		rates map[int]euroPrice
	}
	bargainedAccount summedAccount
	summedForm       struct{ Sum, Cents int }
	bargainedForm    struct{ Sum, Cents, Customs int }
)

var summedRates map[int]euroPrice

func (a *summedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[summedForm]{summedForm{checksums, a.Cents}}).MarshalBinary()
}

func (a *summedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[summedForm]
	err := read.UnmarshalBinary(form)
	*a = summedAccount{read.V.Cents, summedRates}
	return err
}

func (a *bargainedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[bargainedForm]{bargainedForm{checksums, a.Cents, a.rates[0].cents}}).MarshalBinary()
}

func (a *bargainedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[bargainedForm]
	err := read.UnmarshalBinary(form)
	*a = bargainedAccount{read.V.Cents, map[int]euroPrice{0: {read.V.Customs, "EUR"}}}
	return err
}

// savedWithEveryDigest returns what the releases up to version 8 stored at cluster versions 6 and 8. They gave a digest to a handler's copy of a table.
func savedWithEveryDigest(state Binary) [][]byte {
	form, _ := state.MarshalBinary()
	v := reflect.ValueOf(state).Elem()
	back := reflect.New(v.Type())
	_ = back.Interface().(Binary).UnmarshalBinary(form)
	data := withDigests(form, v, back.Elem(), sightOf(v.Type()))
	return [][]byte{data, WithHiddenFields(data, state, 8, func() {})}
}

func TestBugCopiedTableStopsAnUpgrade(t *testing.T) {
	checksums, summedRates = 1, map[int]euroPrice{0: {900, "EUR"}}
	saved := savedWithEveryDigest(&summedAccount{5, maps.Clone(summedRates)})
	checksums++
	for _, data := range saved {
		if err := DecodeState(data, new(summedAccount)); err != nil {
			t.Errorf("the unchanged program cannot read it: %v", err)
		}
	}
	summedRates[0] = euroPrice{950, "EUR"}
	if err := DecodeState(saved[0], new(summedAccount)); err != nil {
		t.Errorf("the unchanged program cannot read it once the table has changed: %v", err)
	}
}

// A quotingAccount writes the table's rate where a bargainedAccount has its own.
type quotingAccount summedAccount

func (a *quotingAccount) MarshalBinary() ([]byte, error) {
	return (&bargainedAccount{a.Cents, summedRates}).MarshalBinary()
}

func (a *quotingAccount) UnmarshalBinary(form []byte) error {
	return (*summedAccount)(a).UnmarshalBinary(form)
}

func TestOwnMapDoesNotPassForATableThatHasChanged(t *testing.T) {
	summedRates = map[int]euroPrice{0: {900, "EUR"}}
	wantFate(t, added, bargainedAccount{5, map[int]euroPrice{0: {250, "EUR"}}}, new(quotingAccount))
}

func TestOwnMapDoesNotPassForACopiedTable(t *testing.T) {
	summedRates = map[int]euroPrice{}
	for i := range 20_000 {
		summedRates[i] = euroPrice{900, "EUR"}
	}
	for _, data := range savedWithEveryDigest(&bargainedAccount{5, map[int]euroPrice{0: {250, "EUR"}}}) {
		if testing.AllocsPerRun(1, func() {
			if got, err := fateOf(data, new(summedAccount)); got != added {
				t.Errorf("it fares as %d: %v", got, err)
			}
		}) >= float64(len(summedRates)) {
			t.Error("the load has looked into the table")
		}
	}
}

type (
	declaredBox struct {
		Scans   int
		Customs of[of[int]]
		rates   map[string]int
	}
	undeclaredBox struct {
		Scans int
		Gone  Dropped `json:"Customs,omitzero"`
	}
	plainDeclaredBox   declaredBox
	plainUndeclaredBox undeclaredBox
)

func boxAsGob(v any) ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode(v)
	return form.Bytes(), err
}

func (b *declaredBox) MarshalBinary() ([]byte, error)   { return boxAsGob((*plainDeclaredBox)(b)) }
func (b *undeclaredBox) MarshalBinary() ([]byte, error) { return boxAsGob((*plainUndeclaredBox)(b)) }

func (b *declaredBox) UnmarshalBinary(form []byte) error {
	b.rates = listPrices
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainDeclaredBox)(b))
}

func (b *undeclaredBox) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode((*plainUndeclaredBox)(b))
}

func TestBugDroppedZeroStructBesideATableWaits(t *testing.T) {
	wantFate(t, fits, declaredBox{Scans: 1, rates: listPrices}, new(undeclaredBox))
}

type haulier struct{ Code byte }

var hauliers = []*haulier{nil, {1}}

// Three releases of a haul. Its haulier points into the table, and is stored as its code.
type (
	bareHaul struct{ Cents byte }
	haul     struct {
		Haulier *haulier
		Cents   byte
	}
	haulOfPallets struct {
		Haulier        *haulier
		Cents, Pallets byte
	}
	hauledLater haul // has its haulier at the end of its form
)

func (h *haulier) code() byte {
	if h == nil {
		return 0
	}
	return h.Code
}

func (h *bareHaul) form() []byte      { return []byte{h.Cents} }
func (h *hauledLater) form() []byte   { return []byte{h.Cents, h.Haulier.code()} }
func (h *haul) form() []byte          { return []byte{h.Haulier.code(), h.Cents} }
func (h *haulOfPallets) form() []byte { return []byte{h.Haulier.code(), h.Cents, h.Pallets} }

func (h *bareHaul) read(form []byte)    { h.Cents = form[0] }
func (h *hauledLater) read(form []byte) { *h = hauledLater{hauliers[form[1]], form[0]} }
func (h *haul) read(form []byte)        { *h = haul{hauliers[form[0]], form[1]} }

func (h *haulOfPallets) read(form []byte) {
	*h = haulOfPallets{hauliers[form[0]], form[1], append(form, 0)[2]}
}

func TestBugPointerIntoATablePassesForANewField(t *testing.T) {
	state := &handwritten[haul]{haul{hauliers[1], 9}}
	for _, version := range []int{8, 9, 10} {
		data, err := EncodeStateStamped(state)
		if err == nil {
			err = DecodeState(WithHiddenFields(data, state, version, func() {}), new(handwritten[haulOfPallets]))
		}
		if err != nil {
			t.Errorf("with the stamp of version %d: %v", version, err)
		}
	}
}

func TestBugOldHostErasesAPointerIntoATable(t *testing.T) {
	wantFateFromVersion9(t, added, handwritten[hauledLater]{hauledLater{hauliers[1], 9}}, new(handwritten[bareHaul]))
	wantFate(t, fits, handwritten[tabledHaul]{tabledHaul{9, hauliers[1]}}, new(handwritten[bareHaul]))
}

// A tabledHaul's haulier is no part of its form.
type tabledHaul struct {
	Cents   byte
	haulier *haulier
}

func (h *tabledHaul) form() []byte     { return []byte{h.Cents} }
func (h *tabledHaul) read(form []byte) { *h = tabledHaul{form[0], hauliers[1]} }

// A lockedList is written as its elements. Its unmarshaler attaches a table that other goroutines write.
type lockedList[T any] struct {
	mu       sync.Mutex
	elements []T
	rates    map[int]rateCard
}

var lockedRates = map[int]rateCard{}

func lockedListOf[T any](elements ...T) *lockedList[T] {
	return &lockedList[T]{elements: elements, rates: lockedRates}
}

func (l *lockedList[T]) MarshalJSON() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return json.Marshal(l.elements)
}

func (l *lockedList[T]) UnmarshalJSON(data []byte) error {
	l.rates = lockedRates
	return json.Unmarshal(data, &l.elements)
}

type lineWithOptionalLimit struct {
	Limit *int `json:",omitempty"`
}

func TestWalkBeneathALockLeavesATableAlone(t *testing.T) {
	defer clear(lockedRates)
	for i := range 20_000 {
		lockedRates[i] = rateCard{Name: "card"}
	}
	leavesTableAlone(t, &of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}, len(lockedRates))
}

type (
	lockedTariff struct {
		lock  sync.RWMutex
		rates map[int]rateCard
	}
	// A billWithATariff embeds the package's table, and is written as its lines.
	billWithATariff struct {
		mu sync.Mutex
		*lockedTariff
		lines []lineWithOptionalLimit
	}
)

var packageTariff = &lockedTariff{rates: map[int]rateCard{}}

func (b *billWithATariff) MarshalJSON() ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return json.Marshal(b.lines)
}

func (b *billWithATariff) UnmarshalJSON(data []byte) error {
	b.lockedTariff = packageTariff
	return json.Unmarshal(data, &b.lines)
}

// fillTariff returns how many entries it has made.
func fillTariff(t *testing.T) int {
	packageTariff.lock.Lock()
	defer packageTariff.lock.Unlock()
	for i := range 20_000 {
		packageTariff.rates[i] = rateCard{Name: "card"}
	}
	t.Cleanup(func() { clear(packageTariff.rates) })
	return len(packageTariff.rates)
}

func TestBugSaveEntersATableBehindALock(t *testing.T) {
	leavesTableAlone(t, &of[*billWithATariff]{&billWithATariff{lockedTariff: packageTariff, lines: []lineWithOptionalLimit{{}}}}, fillTariff(t))
}

func TestBugSaveEntersAnEmbeddedTable(t *testing.T) {
	leavesTableAlone(t, &of[billWithATariff]{billWithATariff{lockedTariff: packageTariff, lines: []lineWithOptionalLimit{{}}}}, fillTariff(t))
}

// The forms of these accounts say when they were saved, and do not hold the table.
type (
	timedAccount          struct{ Cents int }
	timedAccountWithTable struct {
		Cents int
		rates map[string]int
	}
	timedAccountForm struct {
		Cents   int
		Seconds int64
		SavedAt time.Time
	}
)

func (a *timedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[timedAccountForm]{timedAccountForm{a.Cents, time.Now().Unix(), time.Now()}}).MarshalBinary()
}

func (a *timedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[timedAccountForm]
	err := read.UnmarshalBinary(form)
	a.Cents = read.V.Cents
	return err
}

func (a *timedAccountWithTable) MarshalBinary() ([]byte, error) {
	return (&timedAccount{a.Cents}).MarshalBinary()
}

func (a *timedAccountWithTable) UnmarshalBinary(form []byte) error {
	var read timedAccount
	err := read.UnmarshalBinary(form)
	*a = timedAccountWithTable{read.Cents, listPrices}
	return err
}

// A datedAccount has the day of its saving in a handwritten form.
type datedAccount struct{ rates map[string]int }

func (a *datedAccount) form() []byte { return []byte{byte(time.Now().Day())} }
func (a *datedAccount) read([]byte)  { a.rates = listPrices }

// A codedAccount stores which table it has.
type codedAccount struct {
	Cents byte
	rates map[string]int
}

func (a *codedAccount) form() []byte     { return []byte{a.Cents, 1} }
func (a *codedAccount) read(form []byte) { *a = codedAccount{form[0], listPrices} }

// fatesADayLater is what becomes of a value that was saved at cluster versions 8 and 9.
func fatesADayLater(t *testing.T, want int, value, into any) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		from8, from9, from10 := saved(t, value)
		time.Sleep(24 * time.Hour)
		for _, data := range [][]byte{from8, from9, from10} {
			if got, err := fateOf(data, into); got != want {
				t.Errorf("a day later a %T as a %T fares as %d, want %d: %v", value, into, got, want, err)
			}
		}
	})
}

func TestBugUnstoredTableStopsADeploy(t *testing.T) {
	fatesADayLater(t, fits, handwritten[datedAccount]{datedAccount{maps.Clone(listPrices)}}, new(handwritten[datedAccount]))
	fatesADayLater(t, fits, timedAccountWithTable{900, maps.Clone(listPrices)}, new(timedAccountWithTable))
	fatesADayLater(t, added, handwritten[codedAccount]{codedAccount{9, listPrices}}, new(handwritten[bareHaul]))
}
