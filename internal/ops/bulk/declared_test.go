package bulk

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/worker/shape"
	"github.com/keelhaul/keelhaul/test/must"
)

// ofWorker is the layout of a worker's message with one field, f, as /openapi.json gives it.
func ofWorker(field string, required bool) Layout {
	names := map[bool]string{true: `"f"`}[required]
	s := must.Get(shape.Parse(fmt.Appendf(nil, `{"type":"object","required":[%s],"properties":{"f":%s}}`, names, field), "m"))
	l := byID
	if err := json.Unmarshal(must.Get(json.Marshal(s.Describe())), &l.Schema); err != nil {
		panic(err)
	}
	return l
}

func TestAWorkersCellsAreCheckedAndNeverLeftToADefault(t *testing.T) {
	const (
		amount   = `{"type":"string","format":"decimal"}`
		instant  = `{"type":"string","format":"date-time"}`
		day      = `{"type":"string","format":"date"}`
		id       = `{"type":"string","format":"uuid"}`
		colour   = `{"type":"string","enum":["red","green"]}`
		optional = `{"anyOf":[` + colour + `,{"type":"null"}]}`
	)
	comma, asText := Dialect{Decimal: "comma"}, Dialect{As: map[string]string{"f": "text"}}
	for _, c := range []struct {
		field    string
		required bool
		dialect  Dialect
		cell     string
		want     string
	}{
		{amount, true, Dialect{}, "1.200", ""}, {amount, true, comma, "1.200", ""}, {amount, true, comma, "12,50", `"12.50"`},
		{amount, true, Dialect{}, "Netto", ""}, {amount, true, Dialect{}, "", ""},
		{instant, true, Dialect{}, "2027-01-02 03:04:05.120+02", `"2027-01-02T03:04:05.12+02:00"`},
		{instant, true, Dialect{}, "2027-01-02 03:04:05", ""}, {instant, true, asText, "2027-01-02 03:04:05", `"2027-01-02 03:04:05"`},
		{instant, true, Dialect{}, "2027-01-02T03:04:05.120Z", `"2027-01-02T03:04:05.120Z"`},
		{instant, true, Dialect{}, "2027-01-02T03:04:05.000+00:00", `"2027-01-02T03:04:05.000+00:00"`},
		{instant, true, Dialect{}, "2027-01-02T03:04Z", `"2027-01-02T03:04Z"`}, {instant, true, Dialect{}, "2027-02-30T03:04:05Z", ""},
		{day, true, Dialect{}, "2027-01-02", `"2027-01-02"`}, {day, true, Dialect{}, "Datum", ""},
		{id, true, Dialect{}, "0000000a-0000-0000-0000-00000000000F", `"0000000a-0000-0000-0000-00000000000F"`}, {id, true, Dialect{}, "Nr", ""},
		{colour, true, Dialect{}, "red", `"red"`}, {colour, true, Dialect{}, "Farbe", ""}, {colour, true, asText, "RED", `"RED"`},
		{optional, true, Dialect{}, "", "null"}, {optional, true, Dialect{}, "Farbe", ""},
		{`{"type":"integer","default":19}`, false, Dialect{}, "", ""}, {`{"type":"integer","default":0}`, false, Dialect{}, "", ""},
		{`{"type":"string","default":"house"}`, false, Dialect{}, "", `""`},
		{`{"type":"array","default":[1]}`, false, Dialect{}, "", `[]`}, {`{"type":"object","default":{"a":1}}`, false, Dialect{}, "", `{}`},
	} {
		text, want := "box;id;f\nk;i;"+c.cell+"\n", `k i {"f":`+c.want+"}"
		if c.want == "" {
			want = "line 2: f"
		}
		wantLines(t, c.field+text, transcript(text, ofWorker(c.field, c.required), c.dialect), want)
	}
}

func TestAFieldWithoutAColumnGetsADefaultOnlyIfThatIsSaid(t *testing.T) {
	const text, nested = "box,id\nk,i\n", `{"type":"object","properties":{"a":{"type":"integer","default":0},"b":{"type":"integer","default":19}}}`
	taxed := ofWorker(`{"type":"integer","default":19}`, false)
	wantLines(t, text, transcript(text, taxed, Dialect{}), `stop: line 1: the field "f" has no column`)
	wantLines(t, text, transcript(text, taxed, Dialect{Ignore: []string{"f"}}), "k i {}")
	wantLines(t, text, transcript(text, ofWorker(`{"type":"integer","default":0}`, false), Dialect{}), "k i {}")
	wantLines(t, text, transcript("box,id,f.a\nk,i,1\n", ofWorker(nested, true), Dialect{}), `stop: line 1: the field "f.b" has no column`)
}
