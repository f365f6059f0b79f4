package frozen

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
)

// shipment has the fields of Parcelwise's.
type shipment struct {
	Events         int64  `json:"events"`
	Status         string `json:"status"`
	Fees           int64  `json:"fees"`
	FeesCents      int64  `json:"fees_cents"`
	PaidCents      int64  `json:"paid_cents"`
	DeadlinesFired int64  `json:"deadlines_fired"`
}

// BenchmarkTurn reads and writes a state, as each turn does: with no checks, with those
// that its type calls for, and with all of them.
func BenchmarkTurn(b *testing.B) {
	type scan struct {
		At    time.Time
		Place string
		Kilos float64
	}
	one := shipment{1234, "out_for_delivery", 12, 10800, 9900, 1}
	many, scans := map[string]shipment{}, []scan{}
	for i := range 100 {
		many[fmt.Sprint("box", i)] = one
		scans = append(scans, scan{time.Unix(int64(i), 0).UTC(), "Rotterdam", 12.5})
	}
	benchmarkTurn(b, "shipment", one)
	benchmarkTurn(b, "100 shipments", many)
	benchmarkTurn(b, "100 shipments and a nil", struct {
		Many map[string]shipment
		None []string
	}{Many: many})
	benchmarkTurn(b, "100 scans", scans)
	benchmarkTurn(b, "marshaler", of[wrapped]{wrapped{900, "duty"}})
}

func benchmarkTurn[T any](b *testing.B, name string, state T) {
	everything := *schemaOf(reflect.TypeFor[T]())
	everything.traits = traits{true, true, true, true, true, true, true, true, true}
	data, _ := json.Marshal(state)
	for _, way := range []struct {
		name   string
		decode func([]byte, any) error
		encode func(any) ([]byte, error)
	}{
		{"unchecked", json.Unmarshal, json.Marshal},
		{"by type", Decode, Encode},
		{
			"everything",
			func(data []byte, into any) error { _, err := everything.decode(data, into, stored); return err },
			func(state any) ([]byte, error) {
				data, _, _, err := everything.encode(reflect.ValueOf(state).Elem())
				return data, err
			},
		},
	} {
		b.Run(name+"/"+way.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				var state T
				if err := way.decode(data, &state); err != nil {
					b.Fatal(err)
				} else if _, err := way.encode(&state); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkSave writes a state with all its marks or digests, and reports how large it then is.
func BenchmarkSave(b *testing.B) {
	one, line := shipment{1234, "out_for_delivery", 12, 10800, 9900, 1}, shownLine{"duty", 900, 3, true}
	for _, c := range []struct {
		name  string
		state any
	}{
		{"plain", &one},
		{"wrapped", &own[shipment]{one}},
		{"100 wrapped", &own[[]shipment]{slices.Repeat([]shipment{one}, 100)}},
		{"enum", &gradedFewer{1}},
		{"3 derived", &line},
		{"100 with 3 derived", new(slices.Repeat([]shownLine{line}, 100))},
		{"binary", &books{900, 7}},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			var data []byte
			for b.Loop() {
				var err error
				if data, err = EncodeState(c.state); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(data)), "stored-bytes")
		})
	}
}
