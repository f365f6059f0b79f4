package client_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/standin"
)

// Nothing is wrong, but that a round trip takes longer than the default AttemptTimeout, and the connections have expired.
func TestBugFarClientNeverConnects(t *testing.T) {
	behindTLS(t, func(w *world, _ *fronts) {
		time.Sleep(40 * time.Second)
		for node := range standin.Nodes {
			here, there, far := []string{"10.0.1.1"}, []string{standin.IP(node)}, memnet.Conditions{Delay: 800 * time.Millisecond}
			w.Net.Degrade(here, there, far)
			w.Net.Degrade(there, here, far)
		}
		s := w.send(w.Context(), "box", "a", client.InOrder)
		select {
		case <-s.done:
			s.want(nil)
		case <-time.After(5 * time.Minute):
			w.Error("a far client has not got through in five minutes")
		}
	})
}
