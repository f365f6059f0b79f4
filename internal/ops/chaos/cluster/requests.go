package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const (
	requestTimeout = 10 * time.Second
	pollEvery      = 50 * time.Millisecond
)

// Get asks the node's API and decodes the answer into out, unless that is nil.
// An answer other than 200 comes back as an [*api.Error].
func (n *Node) Get(ctx context.Context, path string, out any) error {
	return n.request(ctx, http.MethodGet, path, nil, out)
}

// Post is like Get, and sends in as JSON.
func (n *Node) Post(ctx context.Context, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	return n.request(ctx, http.MethodPost, path, body, out)
}

func (n *Node) request(ctx context.Context, method, path string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := n.cluster.client.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", n.Name, err)
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", n.Name, err)
	case response.StatusCode != http.StatusOK:
		failure := &api.Error{Status: response.StatusCode}
		if json.Unmarshal(answer, failure) != nil {
			failure.Detail = string(answer)
		}
		return fmt.Errorf("%s answered %s with %w", n.Name, path, failure)
	case out == nil:
		return nil
	}
	return json.Unmarshal(answer, out)
}

// Placement asks the first running node where an actor, "type/key", lives.
func (c *Cluster) Placement(ctx context.Context, actor string) (p api.Placement, err error) {
	err = poll(ctx, func() error {
		for _, n := range c.Nodes {
			if n.Running() && n.Get(ctx, "/v1/actors/"+actor+"/placement", &p) == nil && p.Host != "" {
				return nil
			}
		}
		return fmt.Errorf("no node knows a host for %s", actor)
	})
	return p, err
}

// AwaitWhole waits until every node is ready, and sees all the others alive and
// every shard available with all its replicas.
func (c *Cluster) AwaitWhole(ctx context.Context) error {
	return poll(ctx, func() error {
		for _, n := range c.Nodes { // first, as it would explain whatever the others see
			if !n.Running() {
				return fmt.Errorf("%s ended with %v; see %s", n.Name, n.process.ProcessState, n.Log)
			}
		}
		for _, n := range c.Nodes {
			if err := n.seesWhole(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *Node) seesWhole(ctx context.Context) error {
	if err := n.Get(ctx, "/readyz", nil); err != nil {
		return err
	}
	var view api.Cluster
	if err := n.Get(ctx, "/v1/cluster", &view); err != nil {
		return err
	}
	alive := 0
	for _, peer := range view.Nodes {
		if peer.State == "alive" {
			alive++
		}
	}
	if alive != len(n.cluster.Nodes) || view.Shards.Unavailable > 0 || LacksReplica(view) {
		return fmt.Errorf("%s sees %d of %d nodes alive, %d shards unavailable and %d under-replicated",
			n.Name, alive, len(n.cluster.Nodes), view.Shards.Unavailable, view.Shards.UnderReplicated)
	}
	return nil
}

// poll tries until it succeeds, or returns the last failure that ctx did not cause.
func poll(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", last, ctx.Err())
		case <-time.After(pollEvery):
		}
	}
}
