package replication_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/test/rig"
)

// inBothVersions also plays a story below cluster version 8. From then on a leader overrules
// a log that has forked from its own, and followers speak to each other. Either would hide that an earlier safeguard is broken.
func inBothVersions(t *testing.T, config rig.Config, story func(*testing.T, *world)) {
	earlier := config
	earlier.Tune = func(c *replication.Config) {
		never := func() bool { return false }
		c.PartsHistories, c.TellsBallots = never, never
	}
	t.Run("the newest", func(t *testing.T) { inWorld(t, config, story) })
	t.Run("version 7", func(t *testing.T) { inWorld(t, earlier, story) })
}
