package replication_test

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/replication"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

// A censor edits each message as it leaves its node.
type censor func(*pb.Message)

func (c censor) Sent(w *pb.Message) { c(w) }

func (censor) Opened(replication.State)                    {}
func (censor) Elected(replication.State)                   {}
func (censor) Committed(replication.State)                 {}
func (censor) Appended(replication.State, []*raftpb.Entry) {}
func (censor) Applied(replication.GroupID, *raftpb.Entry)  {}

func censored(config rig.Config, edit func(*pb.Message)) rig.Config {
	tune := config.Tune
	config.Tune = func(c *replication.Config) {
		if c.Observer = censor(edit); tune != nil {
			tune(c)
		}
	}
	return config
}

// withAndWithoutBackstops also plays a story in which no leader overrules a log that has forked from its own,
// no message has a log's sum, and followers do not speak to each other. Each would hide that another safeguard is broken.
func withAndWithoutBackstops(t *testing.T, config rig.Config, story func(*testing.T, *world)) {
	bare := censored(config, func(w *pb.Message) {
		if w.Overrules, w.LogSum = false, 0; w.Balloting {
			w.From = 0 // so the receiver drops it unread
		}
	})
	t.Run("with", func(t *testing.T) { inWorld(t, config, story) })
	t.Run("without", func(t *testing.T) { inWorld(t, bare, story) })
}
