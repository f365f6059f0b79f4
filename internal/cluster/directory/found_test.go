package directory

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/test/memdisk"
)

func TestInitWaitsAndFoundsOnce(t *testing.T) {
	withCluster(t, 2, func(c *testCluster) {
		first := c.nodes[0]
		c.mustFail(first.Init(c.Context(), api.Init{Nodes: 3, Replicas: 2}), api.CodeInvalid)

		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Second)
		defer cancel()
		err := first.Init(ctx, api.Init{Nodes: 3})
		c.mustFail(err, api.CodeUnavailable)
		if !strings.Contains(err.Error(), "only 2 of 3") || first.Table() != nil {
			c.Fatal(err)
		}

		done := make(chan error)
		go func() { done <- first.Init(c.Context(), api.Init{Nodes: 3}) }()
		time.Sleep(time.Second)
		c.add("n3")
		c.must(<-done)
		for _, n := range c.nodes {
			c.mustFail(n.Init(c.Context(), api.Init{Nodes: 1}), api.CodeAlreadyInitialized)
		}
		c.awaitWhole(5 * time.Second)

		for _, n := range c.nodes {
			n.kill()
		}
		for _, n := range c.nodes {
			n.start()
		}
		c.awaitWhole(10 * time.Second)
		if v := first.Table().Version; v != placement.FirstVersion {
			c.Fatalf("founding and a restart took the table to version %d", v)
		}
	})
}

func TestRacingInitsFoundOneCluster(t *testing.T) {
	withCluster(t, 5, func(c *testCluster) {
		errs := make([]error, len(c.nodes))
		var all sync.WaitGroup
		for i, n := range c.nodes {
			all.Go(func() { errs[i] = n.Init(c.Context(), api.Init{Nodes: 3}) })
		}
		all.Wait()
		won := 0
		for _, err := range errs {
			if err == nil {
				won++
			} else {
				c.mustFail(err, api.CodeAlreadyInitialized)
			}
		}
		if won != 1 {
			c.Fatalf("%d inits succeeded", won)
		}
		c.awaitWhole(30 * time.Second)
	})
}

func TestInitRefusesTwinsAndLeavesNoTrace(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		twin := c.add("n2")
		c.mustFail(c.nodes[0].Init(c.Context(), api.Init{Nodes: 4}), api.CodeConflict)
		twin.kill()
		start := time.Now()
		c.must(c.nodes[1].Init(c.Context(), api.Init{Nodes: 3}))
		if took := time.Since(start); took >= reservationLife/2 {
			c.Fatalf("the second init waited %v for the first one's reservations", took)
		}
		c.awaitWhole(5 * time.Second)
	})
}

func TestFounderThatMissedTheFounding(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		first, late := c.nodes[0], c.nodes[2]
		c.await(5*time.Second, func() error {
			if len(first.members.View().Members()) < 3 {
				return errors.New("the nodes have not met")
			}
			return nil
		})
		_, err := first.tryFounding(c.Context(), 3, placement.Charter{})
		c.must(err)
		c.net.Cut([]string{late.ip}, []string{first.ip, c.nodes[1].ip})
		c.mark()
		if late.Table() != nil {
			c.Fatal("the cut came too late")
		}
		c.net.Heal()
		c.awaitWhole(15 * time.Second)
	})
}

func TestNameOfALivingNodeIsRefused(t *testing.T) {
	withFounded(t, 3, func(c *testCluster) {
		twin := c.add("n2")
		time.Sleep(10 * time.Second)
		if why := twin.Waiting(); twin.Table() != nil || !strings.Contains(why, "is running at 10.0.0.2:7000") {
			c.Fatalf("the twin says %q", why)
		}
		c.nodes[1].kill()
		c.awaitWhole(15 * time.Second)
	})
}

func TestBugInitTakesAnyRetention(t *testing.T) {
	withCluster(t, 1, func(c *testCluster) {
		const wrapsTo448Microseconds = 18_446_744_073_710
		for _, ms := range []int64{-1, 1, 6999, wrapsTo448Microseconds, -wrapsTo448Microseconds + 1} {
			c.mustFail(c.nodes[0].Init(c.Context(), api.Init{Nodes: 1, RetentionMs: ms}), api.CodeInvalid)
		}
		c.must(c.nodes[0].Init(c.Context(), api.Init{Nodes: 1, RetentionMs: 7000}))
	})
}

// The folder is from after an init that was refused. Nothing in it shows that its node has served since.
func TestBugOldFolderOfAFounderEmptiesItsShards(t *testing.T) {
	withCluster(t, 3, func(c *testCluster) {
		first, n := c.nodes[0], c.nodes[2]
		time.Sleep(5 * time.Second)
		c.must(n.reserve(c.Context(), 7))
		c.must(n.release(c.Context(), 7))
		old := memdisk.CrashClone(n.fs, vfs.CrashCloneCfg{})
		c.must(first.Init(c.Context(), api.Init{Nodes: 3, Shards: 6, Replicas: 1}))
		c.awaitWhole(time.Minute)
		c.mark()
		n.kill()
		n.fs = old
		n.start()
		time.Sleep(time.Minute)
		for _, s := range first.Table().Shards {
			if s.Epoch > 0 {
				t.Errorf("shard %d has been recovered without an operator", s.ID)
			}
		}
	})
}
