package dev

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	startTimeout = 2 * time.Minute
	pollEvery    = 25 * time.Millisecond
)

// bringUp founds the cluster unless some node already belongs to one, and waits
// until every node is ready, but for those that know that they were removed.
func bringUp(ctx context.Context, plan []place) (removed map[string]bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	founded, removed := false, map[string]bool{}
	for _, p := range plan {
		var view api.Cluster
		if err := insist(ctx, http.MethodGet, p.url()+"/v1/cluster", "", &view); err != nil {
			return nil, err
		}
		founded = founded || view.Initialized
		removed[p.Name] = view.Initialized && !slices.ContainsFunc(view.Nodes, func(n api.Node) bool { return n.Name == p.Name && n.State != api.NodeJoining })
	}
	if !slices.ContainsFunc(plan, func(p place) bool { return !removed[p.Name] }) {
		return nil, errors.New("every node of this folder was removed from its cluster")
	}
	if !founded {
		request := fmt.Sprintf(`{"nodes": %d}`, len(plan))
		if err := insist(ctx, http.MethodPost, plan[0].url()+"/v1/cluster/init", request, nil); err != nil {
			return nil, err
		}
	}
	for _, p := range plan {
		if removed[p.Name] {
			continue
		} else if err := insist(ctx, http.MethodGet, p.url()+"/readyz", "", nil); err != nil {
			return nil, err
		}
	}
	return removed, nil
}

// insist repeats a request until it succeeds, fails for good, or ctx ends.
func insist(ctx context.Context, method, url, body string, answer any) error {
	last := error(context.DeadlineExceeded)
	for {
		err := request(ctx, method, url, body, answer)
		if err == nil || api.HasCode(err, api.CodeAlreadyInitialized) { // by an earlier attempt
			return nil
		}
		if problem, ok := errors.AsType[*api.Error](err); ok && !problem.Code.Retryable() {
			return fmt.Errorf("%s %s: %w", method, url, err)
		}
		if ctx.Err() == nil {
			last = err
		}
		if !wake.After(ctx, pollEvery) {
			break
		}
	}
	if cause := context.Cause(ctx); cause != context.DeadlineExceeded {
		return cause
	}
	return fmt.Errorf("the cluster was not ready after %v: %w", startTimeout, last)
}

func request(ctx context.Context, method, url, body string, answer any) error {
	req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	switch {
	case err != nil:
		return err
	case resp.StatusCode != http.StatusOK:
		if problem := api.DecodeError(data); problem != nil {
			return problem
		}
		return fmt.Errorf("%s answered %q", url, resp.Status)
	case answer == nil:
		return nil
	}
	return json.Unmarshal(data, answer)
}
