package frozen

import (
	"encoding/json"
	"slices"
	"testing"
)

// codeList has codes that are among [regimeNames], and takes any other for 99. It keeps them sorted or, if it is of an int, as the digits of that.
type codeList[C int | []int] struct {
	Owner string
	codes C
}

func (c codeList[C]) MarshalJSON() ([]byte, error) {
	codes, _ := any(c.codes).([]int)
	for packed, _ := any(c.codes).(int); packed > 0; packed /= 100 {
		codes = append(codes, packed%100)
	}
	var entries []map[string]int
	for _, code := range codes {
		entries = append(entries, map[string]int{"procedure": code})
	}
	return json.Marshal(map[string]any{"Owner": c.Owner, "entries": entries})
}

func (c *codeList[C]) UnmarshalJSON(data []byte) error {
	var read struct {
		Owner   string
		Entries []map[string]any
	}
	err := json.Unmarshal(data, &read)
	*c = codeList[C]{Owner: read.Owner}
	scale, lost := 1, false
	for _, entry := range read.Entries {
		number, _ := entry["procedure"].(float64)
		code := int(number)
		if regimeNames[code] == "" || lost {
			code = 99
		}
		switch codes := any(&c.codes).(type) {
		case *[]int:
			*codes = append(*codes, code)
			slices.Sort(*codes)
		case *int:
			*codes, scale, lost = *codes+scale*code, scale*100, code == 99 // it reads none after that
		}
	}
	return err
}

func wantCodesRefusedWithout[C int | []int](t *testing.T, codes C, lacking ...int) {
	t.Helper()
	data, err := Encode(codeList[C]{"acme", codes})
	wantError(t, "saving", err, "")
	for _, code := range lacking {
		delete(regimeNames, code)
	}
	var read codeList[C]
	if Decode(data, &read) == nil {
		t.Errorf("an earlier release reads %q as %v", data, read.codes)
	}
}

func TestCodesThatShareANumberAreKept(t *testing.T) {
	regimeNames = map[int]string{72: "bonded", 73: "transit"}
	wantCodesRefusedWithout(t, 72_73, 72)
}

func TestSortedCodesThatACarryOnlyRotatesAreKept(t *testing.T) {
	regimeNames = map[int]string{99: "other", 100: "bonded", 101: "transit"}
	wantCodesRefusedWithout(t, []int{99, 100, 101}, 100, 101)
}

// roundTrip stores the day of each call that has been made. That of any other follows from the last of those, and from the clock.
type roundTrip struct{ Calls []roundTripCall }

type roundTripCall struct {
	Made bool
	on   int
}

func (v roundTrip) MarshalJSON() ([]byte, error) {
	var calls []map[string]any
	last := 0
	for _, call := range v.Calls {
		day := last + booksDays
		if call.Made {
			day, last = call.on, call.on
		}
		calls = append(calls, map[string]any{"Made": call.Made, "day": day})
	}
	return json.Marshal(map[string]any{"Calls": calls})
}

func (v *roundTrip) UnmarshalJSON(data []byte) error {
	var read struct{ Calls []map[string]any }
	err := json.Unmarshal(data, &read)
	v.Calls = make([]roundTripCall, len(read.Calls))
	for i, call := range read.Calls {
		if day, _ := call["day"].(float64); call["Made"] == true {
			v.Calls[i] = roundTripCall{true, int(day)}
		}
	}
	return err
}

func TestEstimatesAmongStoredDaysStopNoActor(t *testing.T) {
	var state roundTrip
	for i := range 300 {
		state.Calls = append(state.Calls, roundTripCall{true, 1 + i*(booksDays+1)}, roundTripCall{})
	}
	readADayLater(t, &state)
}
