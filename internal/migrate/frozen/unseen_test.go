package frozen

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
	"github.com/keelhaul/keelhaul/internal/values"
)

// portCustoms is a customs beside another member.
type portCustoms struct {
	Port string
	customs
}

func (p portCustoms) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]string{"Port": p.Port, "regime": map[bool]string{false: "free", true: "bonded"}[p.code == 4711]})
}

func (p *portCustoms) UnmarshalJSON(data []byte) error {
	var read struct{ Port string }
	_ = json.Unmarshal(data, &read)
	p.Port = read.Port
	return p.customs.UnmarshalJSON(data)
}

// optedOut is a vetted[bool] whose default is true, and is left out.
type optedOut zeroless[bool]

func (o optedOut) MarshalJSON() ([]byte, error) {
	if o.V {
		return []byte("{}"), nil
	}
	return []byte(`{"V":false}`), nil
}

func (o *optedOut) UnmarshalJSON(data []byte) error {
	o.V = true
	return json.Unmarshal(data, (*zeroless[bool])(o))
}

// In tradedCaps both fields are renamed, they have changed places, and the fee has the limit's pointer.
type (
	firstCaps struct {
		limit *int
		fee   int
	}
	tradedCaps struct {
		charge  *int
		ceiling int
	}
	capsWire[Limit, Fee any] struct {
		Limit Limit `json:",omitempty"`
		Fee   Fee   `json:",omitempty"`
	}
)

func (c firstCaps) MarshalJSON() ([]byte, error) {
	return json.Marshal(capsWire[*int, int]{c.limit, c.fee})
}

func (c tradedCaps) MarshalJSON() ([]byte, error) {
	return json.Marshal(capsWire[int, *int]{c.ceiling, c.charge})
}

func (c *firstCaps) UnmarshalJSON(data []byte) error {
	var w capsWire[*int, int]
	err := json.Unmarshal(data, &w)
	*c = firstCaps{w.Limit, w.Fee}
	return err
}

func (c *tradedCaps) UnmarshalJSON(data []byte) error {
	var w capsWire[int, *int]
	err := json.Unmarshal(data, &w)
	*c = tradedCaps{w.Fee, w.Limit}
	return err
}

// entriesOf has an E and a taxedEntry, in interfaces.
type (
	entriesOf[E any] struct{ Entries [2]any }
	taxedEntry       struct{ Fee, Tax laneFee }
)

func (e *entriesOf[E]) MarshalBinary() ([]byte, error) {
	return (&gobbed[ownedBy[E, taxedEntry]]{ownedBy[E, taxedEntry]{e.Entries[0].(E), e.Entries[1].(taxedEntry)}}).MarshalBinary()
}

func (e *entriesOf[E]) UnmarshalBinary(form []byte) error {
	var read gobbed[ownedBy[E, taxedEntry]]
	err := read.UnmarshalBinary(form)
	e.Entries = [2]any{read.V.V, read.V.Owner}
	return err
}

func storedAt10[T any](t *testing.T, value T) []byte {
	t.Helper()
	data, err := EncodeAsVersion(10, &value, true, nil)
	wantError(t, "saving", err, "")
	return data
}

// unseenChanges each store a value, change the program, and return a pointer to its type. The reader takes the value for another.
var unseenChanges = map[string]func(*testing.T) (data []byte, into any){
	"two names of a binary enum change places": func(t *testing.T) ([]byte, any) {
		meansOfPayment = []any{"card", "cash"}
		data := storedAt10(t, payment[string]{"card"})
		meansOfPayment = []any{"cash", "card"}
		return data, new(payment[string])
	},
	"a lenient enum lacks a name": func(t *testing.T) ([]byte, any) {
		return []byte(`{"Port":"Oslo","regime":"transit"}`), new(portCustoms)
	},
	"a lenient enum lacks codes in a sorted run": func(t *testing.T) ([]byte, any) {
		regimeNames = map[int]string{99: "other", 100: "bonded", 101: "transit"}
		data, err := Encode(codeList[[]int]{"acme", []int{99, 99, 100, 101}})
		wantError(t, "saving", err, "")
		regimeNames = nil
		return data, new(codeList[[]int])
	},
	"a time in the writer's own zone is moved": func(t *testing.T) ([]byte, any) {
		was := time.Local
		t.Cleanup(func() { time.Local = was })
		time.Local, readZone = time.FixedZone("JST", 9*3600), time.UTC
		return storedAt10(t, gobbed[deadline]{deadline{dueInTokyo}}), new(rezoned)
	},
	"a time is moved to the reader's zone": func(t *testing.T) ([]byte, any) {
		readZone = time.FixedZone("", 3600)
		return storedAt10(t, gobbed[deadline]{deadline{dueInTokyo}}), new(rezoned)
	},
	"an omitted enum behind a lock is renumbered": func(t *testing.T) ([]byte, any) {
		return storedAt10(t, of[*lockedList[omitting[carriage]]]{lockedListOf(omitting[carriage]{})}), new(of[*lockedList[omitting[laterCarriage]]])
	},
	"a false becomes the omitted default": func(t *testing.T) ([]byte, any) {
		return storedAt10(t, vetted[bool]{}), new(optedOut)
	},
	"an amount becomes the tax": func(t *testing.T) ([]byte, any) {
		return storedAt10(t, gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}), new(gobbed[of[money.Swapped]])
	},
	"one of two entries loses a field": func(t *testing.T) ([]byte, any) {
		type untaxed struct{ Fee laneFee }
		entry := taxedEntry{laneFee{900, 1}, laneFee{189, 1}}
		return storedAt10(t, entriesOf[taxedEntry]{[2]any{entry, entry}}), new(entriesOf[untaxed])
	},
	"a union's kind gains a pointer, and then loses it": func(t *testing.T) (data []byte, _ any) {
		save := func(kind any) {
			entries := of[[]ledgerEntry]{[]ledgerEntry{{kind}}}
			data = Replacing(data, storedAt10(t, entries), reflect.TypeOf(entries))
		}
		type charge struct{ Fee int }
		readsEventsAs[charge]()
		save(charge{9})
		{
			type charge struct { // of the same name, as in the next release
				Fee  int
				Rate *int `json:",omitempty"`
			}
			readsEventsAs[charge]()
			save(charge{Fee: 9})
		}
		{
			type charge struct {
				Fee  int
				Rate int `json:",omitempty"`
			}
			readsEventsAs[charge]()
		}
		return data, new(of[[]ledgerEntry])
	},
}

func TestWhatTheReaderCannotSeeWaitsForTheProgramsWord(t *testing.T) {
	for name, change := range unseenChanges {
		t.Run(name, func(t *testing.T) {
			data, into := change(t)
			if got, err := checkedFateOf(data, into); got != fits {
				t.Errorf("the reader sees it by itself: %v", err)
			} else if values.MarshalersOf(reflect.TypeOf(into).Elem(), true).Stated() == nil {
				t.Error("it is misread by a program that has declared nothing")
			}
		})
	}
}

// The changed program would itself have stored these very bytes and stamps for what it reads. So no reader is right for both pasts.
func TestChangedMarshalersCanLeaveNoTrace(t *testing.T) {
	for _, name := range []string{"an omitted enum behind a lock is renumbered", "a false becomes the omitted default", "a union's kind gains a pointer, and then loses it"} {
		data, into := unseenChanges[name](t)
		wantError(t, name, DecodeState(data, into), "")
		if twin, err := EncodeAsVersion(10, into, true, nil); !bytes.Equal(twin, data) {
			t.Errorf("%s: one program stores %q, and the other %q (%v)", name, data, twin, err)
		}
	}
}

func TestOtherFieldsBehindMarshalersAreSeen(t *testing.T) {
	type lineWithLimit struct {
		Limit int `json:",omitempty"`
	}
	for what, c := range map[string][2]any{
		"no limit, which becomes a limit of 0": {firstCaps{}, new(tradedCaps)},
		"an omitted nil behind a lock":         {of[*lockedList[lineWithOptionalLimit]]{lockedListOf(lineWithOptionalLimit{})}, new(of[*lockedList[lineWithLimit]])},
		"bytes behind a lock, as text":         {of[*lockedList[[]byte]]{lockedListOf([]byte("label"))}, new(of[*lockedList[string]])},
		"a key that has lost a field":          {zipped[map[foreignLane]laneFee]{map[foreignLane]laneFee{{1, 1}: {900, 1}}}, new(zipped[map[portLane]laneFee])},
	} {
		if got, _ := checkedFate(t, c[0], c[1]); got == fits {
			t.Errorf("%s is read with another meaning", what)
		}
	}
}
