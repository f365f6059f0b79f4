package directory

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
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
