package goworker

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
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
				go Serve(far, invoke.Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"get": {Run: getAll}}}}}, nil)
				return pipeProcess{near}, nil
			})
			defer pool.Close()
			call := handler("get")
			call.Input.Rows = rows
			if _, err := pool.Run(t.Context(), call, time.Minute); err != nil || rows.trips > c.trips {
				t.Errorf("%d round trips, of at most %d: %v", rows.trips, c.trips, err)
			}
		})
	}
}

// runOver makes one call of a handler in a child on goroutines, which is allowed four seconds.
func runOver(t *testing.T, rows app.Rows, run func(app.Rows) error) error {
	pool := NewPool(func() (Process, error) {
		near, far := net.Pipe()
		h := &app.Handler{Run: func(in app.Input) (app.Output, error) { return app.Output{}, run(in.Rows) }}
		go Serve(far, invoke.Program{Types: app.Registry{"t": {Handlers: map[string]*app.Handler{"h": h}}}}, nil)
		return pipeProcess{near}, nil
	})
	defer pool.Close()
	call := handler("h")
	call.Input.Rows = rows
	_, err := pool.Run(t.Context(), call, 4*time.Second)
	return err
}

// A handler that reads for ever must not hold its actor for long, although it mostly waits.
func TestEndlessReadingOverruns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		err := runOver(t, distantRows{}, func(rows app.Rows) (err error) {
			for err == nil {
				err = rows.Scan("", app.AfterKeys, func(app.Row) bool { return false })
			}
			return err
		})
		if took := time.Since(began); !invoke.Is(err, invoke.Overran) || took > 7*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// Keys that fall must not cost a round trip each.
func TestFallingKeysMakeFewRoundTrips(t *testing.T) {
	item := func(i int) string { return app.ItemRow("lines", fmt.Sprintf("%06d", i)) }
	for _, stored := range []int{0, 10_000} {
		synctest.Test(t, func(t *testing.T) {
			rows := new(countedRows)
			rows.Set(&app.Row{Name: app.ItemRow("large", "x"), Value: make([]byte, 4<<20)})
			for i := range stored {
				rows.Set(&app.Row{Name: item(2 * i), Value: []byte("1")})
			}
			err := runOver(t, rows, func(rows app.Rows) error {
				for i := app.MaxTurnRows; i >= 0; i-- {
					if got, err := rows.Get(item(i)); err != nil || (got != nil) != (i%2 == 0 && i < 2*stored) {
						return fmt.Errorf("%s is %q, %v", item(i), got, err)
					}
				}
				return nil
			})
			if err != nil || rows.trips > 100 {
				t.Errorf("among %d rows, %d round trips: %v", stored, rows.trips, err)
			}
		})
	}
}

// flawedRows cannot read one row.
type flawedRows struct {
	app.Overlay
	flawed string
}

func (f *flawedRows) Scan(from, to string, visit func(app.Row) bool) (err error) {
	_ = f.Overlay.Scan(from, to, func(r app.Row) bool { // it has nothing below it to fail
		if r.Name == f.flawed {
			err = errors.New("unreadable")
		}
		return err == nil && visit(r)
	})
	return err
}

func TestOnlyARowThatIsAskedForCanFailACall(t *testing.T) {
	item := func(i int) string { return app.ItemRow("a", fmt.Sprintf("%03d", i)) }
	rows := &flawedRows{flawed: item(20)}
	for i := range 30 {
		rows.Set(&app.Row{Name: item(i), Value: []byte("1")})
	}
	for _, wanted := range []int{20, 21} {
		get := runOver(t, rows, func(rows app.Rows) error {
			for i := range wanted {
				if got, err := rows.Get(item(i)); got == nil {
					return fmt.Errorf("no row %d: %v", i, err)
				}
			}
			return nil
		})
		scan := runOver(t, rows, func(rows app.Rows) error {
			return rows.Scan("", app.AfterKeys, func(r app.Row) bool { return r.Name < item(wanted-1) })
		})
		if fails := wanted > 20; (get != nil) != fails || (scan != nil) != fails {
			t.Errorf("for %d rows: %v, and %v", wanted, get, scan)
		}
	}
}
