package quarantine

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A node crashes outside any call, and then a message that has long been parked for its own crash is retried.
func TestBugParkedCrashExplainsAwayALatePanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, parked := open(""), call(1)
		code, failure := parked.id().code, sandbox.Failuref(sandbox.Crashed, "a bug")
		q.convict(parked, failure)
		time.Sleep(time.Minute)
		death := &pb.Death{Id: 1, TimeMs: time.Now().UnixMilli(), Crashed: true, Codes: []uint64{code, 7}, Calls: []uint64{call(2).id().call, 8}}
		q.learn(death)
		time.Sleep(time.Second)
		parked.Crashed = true
		q.convict(parked, failure)
		if len(q.suspects.ownerless(q.suspects.crashes[7])) != 1 {
			t.Error("the retry has explained the death")
		}
	})
}

// That some code has ever returned in a process makes it a suspect, but not the cause.
func TestProofExplainsNoDeathThatItsCodeOnlyPreceded(t *testing.T) {
	proof := &pb.Death{TimeMs: 2, Proven: true, Codes: []uint64{5}, Calls: []uint64{6}}
	if explains(proof, &pb.Death{TimeMs: 1, Crashed: true, Codes: []uint64{5, 7}, Calls: []uint64{5, 8}}) {
		t.Error("it does")
	}
}
