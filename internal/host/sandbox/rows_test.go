package sandbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// countedRows counts scans, each of which is a round trip.
type countedRows struct {
	app.Overlay
	trips int
}

func (c *countedRows) Scan(from, to string, visit func(app.Row) bool) error {
	c.trips++
	return c.Overlay.Scan(from, to, visit)
}

// At a trip for each row, mail that put too many held its actor for 26 s before it was parked.
func TestALargeTurnMakesFewRoundTrips(t *testing.T) {
	const gets = app.MaxTurnRows
	random := rand.New(rand.NewPCG(1, 2))
	item := func(collection string, i int) string { return app.ItemRow(collection, fmt.Sprintf("%05d", i)) }
	rising := func(i int) string { return item("a", i) }
	for name, c := range map[string]struct {
		stored, bytes int // every other name has a row, up to so many
		name          func(i int) string
		trips         int
	}{
		"new rows":                 {0, 1, rising, 10},
		"new rows in no order":     {0, 1, func(int) string { return rising(random.IntN(gets)) }, 40},
		"new rows among old ones":  {gets / 2, 1, rising, gets / 100},
		"two collections":          {gets / 2, 1, func(i int) string { return item("ab"[i%2:][:1], i/2) }, gets / 100},
		"large rows":               {100, aheadBytes, rising, 120},
		"old rows in no order too": {500, 100, func(int) string { return rising(random.IntN(1100)) }, gets},
	} {
		t.Run(name, func(t *testing.T) {
			rows, want := new(countedRows), map[string][]byte{}
			for i := range c.stored {
				r := &app.Row{Name: rising(2 * i), Value: fmt.Appendf(nil, "%*d", c.bytes, i)}
				rows.Set(r)
				want[r.Name] = r.Value
			}
			getAll := func(in app.Input) (app.Output, error) {
				for i := range gets {
					name := c.name(i)
					if got, err := in.Rows.Get(name); err != nil || !bytes.Equal(got, want[name]) {
						return app.Output{}, fmt.Errorf("%s is %.20q, %v", name, got, err)
					}
				}
				return app.Output{}, nil
			}
			pool := NewPool(func() (Process, error) {
				near, far := net.Pipe()
				go Serve(far, Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"get": {Run: getAll}}}}}, nil)
				return pipeProcess{near}, nil
			})
			defer pool.Close()
			call := handler("get")
			call.Input.Rows = rows
			if err := pool.Run(t.Context(), call, time.Minute); err != nil || rows.trips > c.trips {
				t.Errorf("%d round trips, of at most %d: %v", rows.trips, c.trips, err)
			}
		})
	}
}
