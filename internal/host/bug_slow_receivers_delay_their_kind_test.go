//go:build openbugs

package host_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Hundreds of slow receivers leave neither credit nor a backlog for sound mail of their own kind.
func TestBugSlowReceiversDelayTheirKind(t *testing.T) {
	burstBesideSlowReceivers(t, 10_000, func(to actor.Key[diary]) note { return note{Tell: to, Then: &note{Refuse: true}} })
}
