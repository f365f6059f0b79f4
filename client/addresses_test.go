package client

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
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
			if _, err := (anyAddress{lookup, dial, within}).connect(ctx, "nodes:7700"); (err == nil) != (len(ips) > 1) {
				t.Errorf("with %d addresses: %v", len(ips), err)
			}
			cancel()
		}
	})
}
