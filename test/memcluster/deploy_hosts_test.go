package memcluster_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// Each shard has a replica on the new node that is left, which could read all of it.
func TestOldNodePassesOnAShardThatItCannotRead(t *testing.T) {
	deploying(t, 3, func(d deployRun) {
		deploy[withNote](d, d.Nodes...)
		d.wantReady(20*time.Second, d.Nodes...)
		deploy[inCents](d, d.Nodes[2])
		d.wantReady(time.Minute, d.Nodes...)
		for i := range 60 { // the old node refuses those that it hosts
			_, _ = d.Client.Send(d.t.Context(), client.Message{Type: "bill", Key: fmt.Sprint(i), Name: "set", Body: []byte(`{"To":{"Note":1}}`)})
		}
		if waiting, _, _ := new(d.vitals()).Unreadable(); waiting != nil {
			d.t.Fatalf("before the fault, %v", waiting)
		}
		d.Nodes[1].Kill()
		time.Sleep(30 * time.Second)
		if waiting, _, _ := new(d.vitals()).Unreadable(); waiting != nil {
			d.t.Errorf("30 s after a new node has failed, these wait on the old node: %v", waiting)
		}
	})
}
