package frozen

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

func TestBugActortestDependsOnItsMachinesZone(t *testing.T) {
	now := time.Unix(1_800_000_000, 0).In(NodeZone)
	if !sameTime(now, now.In(time.FixedZone("CET", 3600))) {
		t.Error("a node's time may not come back in the machine's own zone")
	}
}

// A deadline is stored in seconds. In a later release the offset follows them.
type (
	deadline      struct{ Due time.Time }
	localDeadline deadline
)

func (d *deadline) form() []byte { return binary.BigEndian.AppendUint64(nil, uint64(d.Due.Unix())) }

func (d *deadline) read(form []byte) {
	d.Due = time.Unix(int64(binary.BigEndian.Uint64(form)), 0).UTC()
}

func (d *localDeadline) form() []byte {
	_, offset := d.Due.Zone()
	return binary.AppendVarint((*deadline)(d).form(), int64(offset))
}

func (d *localDeadline) read(form []byte) {
	(*deadline)(d).read(form)
	offset, _ := binary.Varint(form[8:])
	d.Due = d.Due.In(time.FixedZone("", int(offset)))
}

// A portDeadline has the form of a deadline, and is read in the zone of its port, whose rules may change.
type portDeadline deadline

var portZone = time.FixedZone("", 3600)

func (d *portDeadline) form() []byte     { return (*deadline)(d).form() }
func (d *portDeadline) read(form []byte) { (*deadline)(d).read(form); d.Due = d.Due.In(portZone) }

var dueInTokyo = time.Date(2027, 3, 1, 8, 30, 0, 0, time.FixedZone("", 9*3600))

// savedAt10 returns what a node stores of a binary state at that cluster version.
func savedAt10(t *testing.T, value any) []byte {
	t.Helper()
	state := reflect.New(reflect.TypeOf(value))
	state.Elem().Set(reflect.ValueOf(value))
	data, err := EncodeStateStamped(state.Interface())
	if err != nil {
		t.Fatalf("saving %#v: %v", value, err)
	}
	return WithHiddenFields(data, state.Interface(), 10, func() {})
}

// wantFateFromVersion10 is wantFate for what only the stamp of that version can tell.
func wantFateFromVersion10(t *testing.T, want int, value, into any) {
	t.Helper()
	if got, err := fateOf(savedAt10(t, value), into); got != want {
		t.Errorf("%#v as a %T fares as %d, want %d: %v", value, into, got, want, err)
	}
}

func TestBugOldHostErasesATimesOffset(t *testing.T) {
	due := handwritten[localDeadline]{localDeadline{dueInTokyo}}
	wantFateFromVersion10(t, added, due, new(handwritten[deadline]))
	wantFateFromVersion10(t, added, checksummed[localDeadline](due), new(checksummed[deadline]))
	wantFateFromVersion10(t, added, enciphered[handwritten[localDeadline]]{due}, new(enciphered[handwritten[deadline]]))
	wantFateFromVersion10(t, added, gobbed[map[string]*handwritten[localDeadline]]{map[string]*handwritten[localDeadline]{"k": &due}}, new(gobbed[map[string]*handwritten[deadline]]))
	wantFateFromVersion10(t, added, gobbed[[]money.LocalDue]{[]money.LocalDue{money.NewLocalDue(dueInTokyo)}}, new(gobbed[[]money.Due]))

	// Nothing is lost by these.
	wantFateFromVersion10(t, fits, handwritten[localDeadline]{localDeadline{dueInTokyo.UTC()}}, new(handwritten[deadline]))
	wantFateFromVersion10(t, fits, handwritten[deadline]{deadline{dueInTokyo.UTC()}}, new(handwritten[localDeadline]))
	wantFateFromVersion10(t, fits, enciphered[handwritten[localDeadline]]{due}, new(enciphered[handwritten[localDeadline]]))
	type (
		withFees struct {
			Due  time.Time
			Fees [2]int
		}
		onlyFees struct {
			Gone Dropped `json:"Due"`
			Fees [2]int
		}
	)
	wantFateFromVersion10(t, fits, gobbed[deadline]{deadline{dueInTokyo}}, new(gobbed[withFees]))
	wantFateFromVersion10(t, fits, gobbed[withFees]{withFees{Due: dueInTokyo}}, new(gobbed[onlyFees]))
}

func TestZoneThatIsNotStoredMayChange(t *testing.T) {
	due := handwritten[portDeadline]{portDeadline{dueInTokyo.In(portZone)}}
	plain := savedAt10(t, due)
	encrypted := savedAt10(t, enciphered[handwritten[portDeadline]]{due})
	defer func(was *time.Location) { portZone = was }(portZone)
	portZone = time.FixedZone("", 7200)
	wantError(t, "plain", DecodeState(plain, new(handwritten[portDeadline])), "")
	wantError(t, "encrypted", DecodeState(encrypted, new(enciphered[handwritten[portDeadline]])), "")
}

type hiddenRate[F any] struct {
	Rate F `json:"-"`
}

func TestHiddenFloatIsNotRounded(t *testing.T) {
	for _, rate := range []float64{0.1, 1<<24 + 1} {
		wantFateFromVersion10(t, added, gobbed[hiddenRate[float64]]{hiddenRate[float64]{rate}}, new(gobbed[hiddenRate[float32]]))
	}
	wantFateFromVersion10(t, fits, gobbed[hiddenRate[float64]]{hiddenRate[float64]{0.5}}, new(gobbed[hiddenRate[float32]]))
	wantFateFromVersion10(t, fits, gobbed[hiddenRate[float32]]{hiddenRate[float32]{0.1}}, new(gobbed[hiddenRate[float64]]))
}

// An accrual works out its interest from the clock, and its form holds that too.
type accrual struct {
	Rate     float32
	Interest float64 `json:"-"`
}

func (a *accrual) form() []byte {
	return binary.BigEndian.AppendUint64(nil, math.Float64bits(a.Interest))
}
func (a *accrual) read([]byte) { a.Interest = 0.1 + float64(booksDays)*1e-15 }

func TestHiddenFloatMayDrift(t *testing.T) {
	var today accrual
	today.read(nil)
	data := savedAt10(t, handwritten[accrual]{today})
	booksDays++
	wantError(t, "a day later", DecodeState(data, new(handwritten[accrual])), "")
}

// A rezoned is a gob of a deadline, which is moved to readZone as it is read.
type rezoned gobbed[deadline]

var readZone *time.Location

func (r *rezoned) MarshalBinary() ([]byte, error) { return (*gobbed[deadline])(r).MarshalBinary() }

func (r *rezoned) UnmarshalBinary(form []byte) error {
	err := (*gobbed[deadline])(r).UnmarshalBinary(form)
	r.V.Due = r.V.Due.In(readZone)
	return err
}

func TestBugOldHostErasesAnOffsetInAPlainGob(t *testing.T) {
	due := gobbed[deadline]{deadline{dueInTokyo}}
	readZone = time.UTC
	wantFateFromVersion10(t, added, due, new(rezoned))
	wantFateFromVersion10(t, added, enciphered[gobbed[deadline]]{due}, new(enciphered[rezoned]))
	wantFateFromVersion10(t, fits, due, new(gobbed[deadline]))
	wantFateFromVersion10(t, fits, enciphered[gobbed[deadline]]{due}, new(enciphered[gobbed[deadline]]))

	readZone = dueInTokyo.Location()
	data := savedAt10(t, rezoned(due))
	readZone = time.FixedZone("", 10*3600)
	wantError(t, "once the zone's rules have changed", DecodeState(data, new(rezoned)), "")
}

// A checkedTriple has an unmarshaler, but is written as any array is.
type checkedTriple [3]int

func (c *checkedTriple) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*[3]int)(c)) }

func TestArrayWithAnUnmarshalerPadsNoList(t *testing.T) {
	wantFate(t, added, of[[]int]{[]int{1}}, new(of[checkedTriple]))
	wantFate(t, fits, of[[]int]{[]int{1, 2, 0}}, new(of[checkedTriple]))
}
