package frozen_test

import (
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

func shipmentOf(size int) *freight.Shipment {
	s := &freight.Shipment{Events: 1234, Status: "out_for_delivery", Fees: 12, FeesCents: 10800, PaidCents: 9900, DeadlinesFired: 1}
	for i := range int64(size / 100) {
		s.Manifest = append(s.Manifest, freight.Line{Marks: fmt.Sprintf("ACME-%06d", i), Goods: "bicycle frames", Pieces: 1 + i%40, Grams: 12500 + i, ValueCents: 189900 + i})
	}
	return s
}

// BenchmarkOldAgainstNew saves and reads values as encoding/json alone does, as cluster version 10 did, and as package values does.
func BenchmarkOldAgainstNew(b *testing.B) {
	type (
		scan struct {
			At    time.Time
			Place string
			Kilos float64
			Grade oldStage
		}
		voyage struct {
			Scans  []scan
			Total  *big.Int
			ByPort map[string]int64
		}
		charge struct {
			Shipment string `json:"shipment"`
			Cents    int64  `json:"cents"`
		}
	)
	mixed := &voyage{Total: big.NewInt(1e15), ByPort: map[string]int64{}}
	for i := range 20 {
		mixed.Scans = append(mixed.Scans, scan{At: time.Unix(1.8e9+int64(i), 0).UTC(), Place: "Rotterdam", Kilos: 12.5, Grade: oldStage(i % 2)})
		mixed.ByPort[fmt.Sprint("port", i)] = int64(i)
	}
	compareForms(b, "shipment", shipmentOf(0), true)
	compareForms(b, "2kB", shipmentOf(2000), true)
	compareForms(b, "64kB", shipmentOf(64000), true)
	compareForms(b, "2kB-words", mixed, true)
	compareForms(b, "mail", &charge{"box-0001234", 900}, false)
}

func compareForms[T any](b *testing.B, name string, value *T, state bool) {
	codec, err := values.For(reflect.TypeFor[T]())
	if err != nil {
		b.Fatal(err)
	}
	for _, way := range []struct {
		name string
		save func(any) ([]byte, error)
		read func([]byte, any) error
	}{
		{"json", json.Marshal, json.Unmarshal},
		{"old", func(v any) ([]byte, error) { return frozen.EncodeAsVersion(10, v, state, nil) }, frozen.DecodeState},
		{"new", func(v any) ([]byte, error) {
			var shown []byte
			if !state {
				shown, _ = clientjson.Show(v)
			}
			return codec.Encode(shown, v)
		}, func(data []byte, v any) error { return codec.Decode(data, 0, v) }},
	} {
		data, _ := way.save(value)
		for step, do := range map[string]func() error{
			"save": func() error { _, err := way.save(value); return err },
			"read": func() error { return way.read(data, new(T)) },
		} {
			b.Run(name+"/"+way.name+"/"+step, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := do(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(len(data)), "stored")
			})
		}
	}
}
