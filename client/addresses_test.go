package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestANameIsReachedPastItsDeadAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const within = 1400 * time.Millisecond
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "10.0.0.2:7700" && ctx.Err() == nil {
				conn, _ := net.Pipe()
				return conn, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		for _, ips := range [][]string{{"10.0.0.1", "10.0.0.2"}, append(slices.Repeat([]string{"10.0.0.1"}, 30), "10.0.0.2"), {"10.0.0.1"}} {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			lookup := func(context.Context, string) ([]string, error) { return ips, nil }
			if _, err := (api.AnyAddress{Lookup: lookup, Dial: dial, Within: within}).Connect(ctx, "nodes:7700"); (err == nil) != (len(ips) > 1) {
				t.Errorf("with %d addresses: %v", len(ips), err)
			}
			cancel()
		}
	})
}

func TestDialsGoRoundANamesAddressesOnceItsNodeHasFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialled string
		lookup := func(context.Context, string) ([]string, error) { return []string{"a", "b", "c"}, nil }
		d := dialer{life: t.Context(), within: time.Second, dial: api.AnyAddress{Lookup: lookup, Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			conn, _ := net.Pipe()
			dialled += address[:1]
			return conn, nil
		}, Within: time.Second}.Connect}
		n := new(node)
		for i := range 5 {
			if i == 2 {
				new(routing).blame(n, errSilent)
			}
			if _, err := d.plain("nodes:7700", n); err != nil {
				t.Fatal(err)
			}
		}
		if dialled != "aabca" {
			t.Errorf("it dialled %s", dialled)
		}
	})
}
