package values

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestLongStringsOfAMessageAreStoredOnce(t *testing.T) {
	type (
		page struct {
			Number int
			Text   string
			Scan   []byte
		}
		parcel struct {
			Pages  []page
			Counts []int
			Last   string
			ByName map[string]string
			Hidden string `json:"-" store:"hidden"`
		}
	)
	r := rand.NewChaCha8([32]byte{})
	noise := func(n int) []byte { b := make([]byte, n); _, _ = r.Read(b); return b }
	text := func(n int) string { return fmt.Sprintf("<%x>\n", noise(n/2)) }
	many := parcel{Counts: slices.Repeat([]int{7}, 3000), Last: text(10_001)}
	for i := range 1000 {
		many.Pages = append(many.Pages, page{i, text(200 + 2*(i%2)), noise(200 + i%3)})
	}
	for name, c := range map[string]struct {
		parcel
		most float64 // times the size of its JSON
	}{
		"one text":     {parcel{Last: strings.Repeat("MSKU", 1<<18)}, 1.01},
		"bytes":        {parcel{Pages: []page{{Scan: noise(1 << 19)}}}, 1.01},
		"many of both": {many, 1.1},
		"out of order": {parcel{ByName: map[string]string{"b": text(5000), "aa": text(5000), "c": text(5000)}, Hidden: text(5000)}, 2.1},
	} {
		shown, _ := json.Marshal(c.parcel)
		data, err := codecOf(t, c.parcel).Encode(shown, &c.parcel)
		if err != nil || float64(len(data)) > c.most*float64(len(shown)) {
			t.Errorf("%s: %d bytes of JSON are stored in %d, %v", name, len(shown), len(data), err)
		} else if got, err := load(t, data, c.parcel); err != nil || !reflect.DeepEqual(got, c.parcel) {
			t.Errorf("%s is read as another, %v", name, err)
		}
	}
}
