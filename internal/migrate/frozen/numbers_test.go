package frozen

import (
	"encoding/json"
	"math"
	"math/big"
	"reflect"
	"strings"
	"testing"
)

// magnified keeps a big.Float that readers are not shown.
type magnified[More any] struct {
	factor big.Float
	More   More
}

func (s *magnified[_]) MarshalBinary() ([]byte, error)    { return s.factor.GobEncode() }
func (s *magnified[_]) UnmarshalBinary(form []byte) error { return s.factor.GobDecode(form) }

// To write out these numbers would take hours.
func TestBugDigestWritesOutAVastFloat(t *testing.T) {
	for _, exponent := range []int{1 << 30, -1 << 30} {
		vast := new(big.Float).SetMantExp(big.NewFloat(0.75), exponent)
		wantFate(t, fits, magnified[int]{factor: *vast}, new(magnified[string]))
	}
	wantFate(t, fits, magnified[int]{factor: *big.NewFloat(0.75).SetPrec(1 << 30)}, new(magnified[string]))
}

// End reads every item whose shape its type does not cover. So a number must cover another just if it reads that one's extremes.
func TestBugEndOverrunsAfterANumberIsWidened(t *testing.T) {
	extremes := [][]any{
		{int8(math.MinInt8), int8(math.MaxInt8)}, {int16(math.MinInt16), int16(math.MaxInt16)}, {int32(math.MinInt32), int32(math.MaxInt32)},
		{int64(math.MinInt64), int64(math.MaxInt64)}, {math.MinInt, math.MaxInt},
		{uint8(math.MaxUint8)}, {uint16(math.MaxUint16)}, {uint32(math.MaxUint32)}, {uint64(math.MaxUint64)}, {uint(math.MaxUint)},
		{float32(0.1), float32(math.MaxFloat32), float32(math.SmallestNonzeroFloat32)}, {0.1, math.MaxFloat64}, {json.Number("1e999")},
	}
	for _, written := range extremes {
		for _, other := range extremes {
			writer, reader, fits := reflect.TypeOf(written[0]), reflect.TypeOf(other[0]), true
			for _, value := range written {
				data, _ := json.Marshal(value)
				fits = fits && Decode(data, reflect.New(reader).Interface()) == nil
			}
			if Covers(reader, shapeOf(writer).stored) != fits {
				t.Errorf("%v reads every %v: %v, and Covers says otherwise", reader, writer, fits)
			}
		}
	}
}

func TestBugFloatRoundsAStoredInteger(t *testing.T) {
	wantFate(t, lost, of[int]{123456790}, new(of[float32]))
	wantFate(t, lost, of[map[string][]int64]{map[string][]int64{"k": {7, -123456790}}}, new(of[map[string][]*float32]))
	wantFate(t, lost, of[int64]{1152921504606847000}, new(of[float64]))
	wantFate(t, lost, of[int64]{1152921504606847000}, new(of[any]))

	wantFate(t, fits, of[int]{100_000_000}, new(of[float32]))
	wantFate(t, fits, of[int]{123456790}, new(of[float64]))
	wantFate(t, fits, of[float32]{123456792}, new(struct {
		V    float32
		Note string
	}))
}

func TestBugFloatRoundsAnIntegerBeneathMethods(t *testing.T) {
	var read own[of[float32]]
	if got, _ := checkedFate(t, own[of[int]]{of[int]{123456790}}, &read); got == fits {
		t.Errorf("beneath methods, 123456790 is read as %.0f", read.hidden.V)
	}
}

func TestBugPackedBytesAreReadAsNumbers(t *testing.T) {
	wantFate(t, lost, of[[]byte]{[]byte{0, 0, 0, 0, 0, 0, 3, 132}}, new(of[[]int64]))
}

type (
	celsius  float64
	readings struct {
		Wide   []celsius
		Narrow map[string]*float32
		Any    any
		Note   string
	}
)

func repeated(element string) string {
	return "[" + strings.Repeat(element+",", maxSlowNumbers) + element + "]"
}

func TestBugSlowNumbersAreNotLeftToStrconv(t *testing.T) {
	for _, body := range []string{
		`{"Wide":` + repeated("5e-324") + `,"Narrow":{"a":1e-44,"b":null},"Any":[1,"2",{"x":-5e-324}],"Note":"<"}`,
		`{"Any":` + repeated("-1e-320") + `}`,
		`{"Wide":` + repeated("1e309") + `}`,
		`{"Wide":` + repeated("5e-324") + `,"Note":1}`,
	} {
		var got, want readings
		if !targetOf(&got).floats.manySlow([]byte(body)) {
			t.Errorf("%.40s is left to strconv", body)
		}
		err, wantErr := DecodeRequest([]byte(body), &got), json.Unmarshal([]byte(body), &want)
		if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%.40s is not read as by encoding/json: %v and %v", body, err, wantErr)
		} else if err != nil {
			continue
		}
		var back readings
		data, _ := Encode(&got)
		if err := Decode(data, &back); err != nil || !reflect.DeepEqual(got, back) {
			t.Errorf("%.40s is not read back: %v", body, err)
		}
	}
	type sampled struct {
		Samples []float64
		Fee     wrapped
	}
	wantError(t, "beside an unmarshaler", DecodeRequest([]byte(`{"Samples":`+repeated("5e-324")+`}`), new(sampled)), "round them")
	type quoted struct {
		F float64 `json:",string"`
	}
	wantError(t, "quoted", DecodeRequest([]byte(`{"V":`+repeated(`{"F":"5e-32\u0033"}`)+`}`), new(of[[]quoted])), "round them")
	wantError(t, "ordinary numbers", DecodeRequest([]byte(`{"Samples":`+repeated("5e-300")+`}`), new(sampled)), "")
	wantError(t, "stored", Decode([]byte(`{"Samples":`+repeated("5e-324")+`,"Fee":{"Cents":1}}`), new(sampled)), "")
}

func TestBugSlowNumbersChangeNoOtherField(t *testing.T) {
	type model struct {
		Weights []float32
		Day     string                `json:"day,format:DateOnly"`
		Account struct{ Cents int64 } `json:",embed"`
		Ratio   float64               `json:",string"`
	}
	var got model
	data := []byte(`{"Weights":` + repeated("1e-40") + `,"day":"1 May","Account":{"Cents":900},"Ratio":"0.5"}`)
	if err := Decode(data, &got); err != nil || got.Day != "1 May" || got.Account.Cents != 900 || got.Ratio != 0.5 {
		t.Errorf("read as %q, %v and %v; %v", got.Day, got.Account, got.Ratio, err)
	}
	wantError(t, "from a client", DecodeRequest(data, new(model)), "round them")
}

func BenchmarkSubnormalFloats(b *testing.B) {
	data := []byte(`{"V":[` + strings.Repeat("5e-324,", 140_000) + `0]}`)
	for b.Loop() {
		if err := Decode(data, new(of[[]float64])); err != nil {
			b.Fatal(err)
		}
	}
}

type quoting[T any] struct {
	//lint:ignore SA5008 T is a number
	V T `json:",string"`
}

func TestBugTextReadAsQuotedNumberLosesItsZeros(t *testing.T) {
	everywhere[quoting[int64]](t, lost, of[string]{"0012345"})
	everywhere[quoting[*uint8]](t, lost, of[string]{"007"})
	everywhere[quoting[int64]](t, fits, of[string]{"-12345"})
	everywhere[quoting[float64]](t, lost, of[string]{"1.50"})
	everywhere[quoting[float64]](t, fits, of[string]{"1.5"})
	everywhere[quoting[float64]](t, fits, quoting[int]{100})
	wantFate(t, lost, quoting[float64]{0.123456789}, new(quoting[float32]))
	wantError(t, "without a stamp", Decode([]byte(`{"V":"007"}`), new(quoting[int])), "spelling")
}
