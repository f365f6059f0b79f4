package frozen

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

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
