package replication

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/must"
)

// The receiver says for an hour that it is at work. After a minute the sender's logs have outgrown their room.
func TestBugOneFailingDiskFillsTheSoundOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{ctx: t.Context()}
		near, far := net.Pipe()
		sender, closeSender := s.newStream(near)
		receiver, closeReceiver := s.newStream(far)
		began, over := time.Now(), make(chan struct{})
		go func() { _, _ = io.Copy(io.Discard, far) }()
		go func() {
			defer close(over)
			defer closeReceiver()
			for time.Since(began) < time.Hour && receiver.write(&pb.Verdict{Pending: true}) == nil {
				time.Sleep(time.Second)
				s.overfull.Store(time.Since(began) > time.Minute)
			}
		}()
		must.Do(t, sender.write(&pb.Chunk{Last: true}))
		_, err := s.awaitVerdict(sender)
		if took := time.Since(began); err == nil || took < time.Minute || took > time.Minute+streamTimeout {
			t.Errorf("the sender waited for %v: %v", took, err)
		}
		closeSender()
		<-over
	})
}
