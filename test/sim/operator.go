package sim

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster"
)

// wholeWithin is the longest that a cluster may take to get over a round.
// Where a promise names a shorter time, the checker holds it to that.
const wholeWithin = 45 * time.Second

func (s *simulation) newOperator() *http.Client {
	dial := s.net.Host(clientIP).Dial
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return dial(ctx, addr) },
	}}
}

// found starts the first nodes, and does what `keelhaul init` does.
func (s *simulation) found() error {
	for _, m := range s.machines[:s.Founders] {
		m.start()
	}
	time.Sleep(time.Second) // for the nodes to listen
	init := api.Init{Nodes: s.Founders, Shards: s.Shards, Replicas: s.Replicas, RetentionMs: s.Retention.Milliseconds()}
	return s.request(http.MethodPost, s.machines[0].url()+"/v1/cluster/init", wholeWithin, init, nil)
}

// grow starts the other nodes. Replicas may still be moving to them when it returns.
func (s *simulation) grow() error {
	for _, m := range s.machines[s.Founders:] {
		time.Sleep(between(m.rand, 0, 500*time.Millisecond))
		m.start()
	}
	return s.awaitWhole()
}

// awaitWhole waits until every node is ready, and sees every other and every
// replica in place.
func (s *simulation) awaitWhole() error { return s.awaitWholeWithin(wholeWithin) }

func (s *simulation) awaitWholeWithin(limit time.Duration) error {
	var view api.Cluster
	for deadline := time.Now().Add(limit); ; time.Sleep(250 * time.Millisecond) {
		var err error
		for i := 0; i < len(s.machines) && err == nil; i++ {
			before := view
			view, err = s.wholeView(s.machines[i])
			// A node whose disk lags may still have the roster from before a fault, and find nothing wrong with it.
			if err == nil && i > 0 && !maps.Equal(identities(before), identities(view)) {
				err = fmt.Errorf("%s has the roster %v, and %s has %v", before.Node, identities(before), view.Node, identities(view))
			}
		}
		if err == nil {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the cluster was not whole after %v: %w", limit, err)
		}
	}
	s.log.Info("WHOLE")

	for _, n := range view.Nodes {
		m := s.machines[slices.IndexFunc(s.machines, func(m *machine) bool { return m.name == n.Name })]
		if !m.mayChange.Swap(false) && m.id != "" && m.id != n.ID {
			return fmt.Errorf("%s gave up a disk that nothing was wrong with", m.name)
		}
		m.id = n.ID
	}
	return nil
}

func identities(view api.Cluster) map[string]string {
	ids := map[string]string{}
	for _, n := range view.Nodes {
		ids[n.Name] = n.ID
	}
	return ids
}

func (s *simulation) wholeView(m *machine) (view api.Cluster, err error) {
	if err := s.request(http.MethodGet, m.url()+"/readyz", time.Second, nil, nil); err != nil {
		return view, err
	}
	if err := s.request(http.MethodGet, m.url()+"/v1/cluster", time.Second, nil, &view); err != nil {
		return view, err
	}
	ailing := slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.State != "alive" })
	if ailing || len(view.Nodes) != s.Nodes || view.Shards.Unavailable > 0 || cluster.LacksReplica(view) && !s.shortByLastingFault(view) && !s.shortByFullDisks(view) {
		return view, fmt.Errorf("%s sees %+v", m.name, view)
	}
	return view, nil
}

func (s *simulation) request(method, url string, timeout time.Duration, in, out any) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var body []byte
	if in != nil {
		body, _ = json.Marshal(in) // a plain struct
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if message, ok := in.(interface{ id() string }); ok {
		request.Header.Set(api.HeaderID, message.id())
	}
	response, err := s.operator.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("%s: %s", url, bytes.TrimSpace(answer))
	case out != nil:
		return json.Unmarshal(answer, out)
	}
	return nil
}
