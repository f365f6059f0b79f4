package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	requestTimeout = 10 * time.Second
	maxRowsTimeout = 5 * time.Minute // which is the most that a node allows
	retryPause     = 200 * time.Millisecond
	// patience is how long one step may keep failing. It outlasts several failovers.
	patience = time.Minute
	// fanOut is how many small requests are made at once.
	fanOut = 64

	typeRows = "application/octet-stream"
)

// Cluster is the way to a cluster. Every node's own URL must be in reach too,
// since rows go straight to and from the nodes that keep them.
type Cluster struct {
	URLs []string
	HTTP *http.Client // with an admin's credentials

	// id is that of the first cluster to serve a request. All later ones name it, since
	// the routes have the addresses of dead nodes too, and those may have passed to strangers.
	id     atomic.Pointer[string]
	routes atomic.Pointer[api.Routes]
	next   atomic.Int64 // which of the URLs anyNode asks; each failure moves it on
	// heeding has the addresses whose nodes have ever named the cluster, and so turn away what is meant for another.
	// The value says whether the latest answer did.
	heeding sync.Map
	// doublings is how often the time for loading a page has had to be doubled.
	doublings atomic.Int32
}

// post makes one request. A refusal is an [*api.Error].
func (c *Cluster) post(ctx context.Context, url string, in, out any) error {
	return c.request(ctx, requestTimeout, http.MethodPost, url, in, out)
}

// postRows is post for a page of rows, to a node or from it. It reports whether the page has
// run out of time though the node is there, as on a slow link, and could be given longer.
func (c *Cluster) postRows(ctx context.Context, doublings int, url string, in, out any) (slow bool, err error) {
	base, _, _ := strings.Cut(url, "/v1/")
	limit, began := min(requestTimeout<<min(doublings, 10), maxRowsTimeout), time.Now()
	err = c.request(ctx, limit, http.MethodPost, url, in, out)
	if err == nil || time.Since(began) < limit*9/10 || limit == maxRowsTimeout {
		return false, err
	}
	return c.request(ctx, requestTimeout, http.MethodGet, base+"/v1/cluster?brief=true", nil, new(api.Standing)) == nil, err
}

// request makes one request, of this cluster only. A node of the first release serves whichever
// cluster a request names, so any that may be so old is first asked for its own.
func (c *Cluster) request(ctx context.Context, limit time.Duration, method, url string, in, out any) error {
	base, _, _ := strings.Cut(url, "/v1/")
	id := c.id.Load()
	lately, heeded := c.heeding.Load(base)
	if id != nil && lately != true {
		var standing api.Standing
		named, err := c.exchange(ctx, requestTimeout, http.MethodGet, base+"/v1/cluster?brief=true", nil, &standing)
		if heeded = heeded || named; err != nil {
			return err
		}
		if standing.ID != *id {
			return fmt.Errorf("%s is no node of this cluster", base)
		}
	}
	named, err := c.exchange(ctx, limit, method, url, in, out)
	if named {
		c.heeding.Store(base, true)
	} else if heeded {
		c.heeding.Store(base, false) // it may be gone, and its address may pass to another
		if err == nil {
			return fmt.Errorf("%s no longer says which cluster it is in", base)
		}
	}
	return err
}

// exchange sends and receives [api.Rows] as they are, and all else as JSON. It reports whether the answer named this cluster.
func (c *Cluster) exchange(ctx context.Context, limit time.Duration, method, url string, in, out any) (named bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	body, isRows := in.(api.Rows)
	contentType := typeRows
	if !isRows && in != nil {
		body, _ = json.Marshal(in) // plain structs
		contentType = "application/json"
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set(api.HeaderTimeout, fmt.Sprint(limit.Milliseconds()))
	if id := c.id.Load(); id != nil {
		request.Header.Set(api.HeaderCluster, *id)
	}
	api.AskFresh(request)
	response, err := c.HTTP.Do(request)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, limits.Response))
	if err != nil {
		return false, err
	} else if api.Crossed(request, response) {
		return false, fmt.Errorf("%s gave the answer to another request", url)
	}
	id := response.Header.Get(api.HeaderCluster)
	if id != "" && response.StatusCode == http.StatusOK {
		c.id.CompareAndSwap(nil, &id)
	}
	ours := c.id.Load()
	named = ours != nil && *ours == id
	if response.StatusCode != http.StatusOK {
		if problem := api.DecodeError(answer); problem != nil && problem.Code == api.CodeWrongCluster {
			return named, fmt.Errorf("%s is a node of another cluster", url) // which is not final: only the address is at fault
		} else if problem != nil {
			return named, problem
		}
		return named, fmt.Errorf("%s answered %q", url, response.Status)
	}
	// No rows means the end of a shard, so that must surely be a node's answer, and not a proxy's.
	if rows, ok := out.(*api.Rows); !ok {
		err = api.DecodeAnswer(answer, out)
	} else if *rows = answer; response.Header.Get("Content-Type") != typeRows {
		err = errors.New("it has no rows")
	}
	if err != nil {
		return named, fmt.Errorf("%s answered 200, and not as a Keelhaul node would: %w", url, err)
	}
	return named, nil
}

// final reports whether another try would fail too.
func final(err error) bool {
	problem, ok := errors.AsType[*api.Error](err)
	return ok && !problem.Code.Retryable()
}

// retry runs step until it succeeds, fails for good, or has used up the patience.
func retry(ctx context.Context, step func() error) error {
	for start := time.Now(); ; {
		err := step()
		if err == nil || final(err) {
			return err
		}
		if time.Since(start) > patience {
			return api.Errorf(api.CodeUnavailable, "gave up after %v: %v", patience, err)
		}
		if !wake.After(ctx, retryPause) {
			return context.Cause(ctx)
		}
	}
}

// anyNode makes a request of the node that last answered. If that fails, the next
// request goes to another.
func (c *Cluster) anyNode(ctx context.Context, method, path string, in, out any) error {
	urls := c.URLs
	if routes := c.routes.Load(); routes != nil {
		urls = slices.Concat(urls, slices.Sorted(maps.Values(routes.URLs)))
	}
	i := c.next.Load()
	err := c.request(ctx, requestTimeout, method, urls[i%int64(len(urls))]+path, in, out)
	if err != nil {
		c.next.CompareAndSwap(i, i+1)
	}
	return err
}

func (c *Cluster) learnRoutes(ctx context.Context) error {
	routes := new(api.Routes)
	if err := c.anyNode(ctx, http.MethodGet, "/v1/cluster/routes", nil, routes); err != nil {
		return err
	}
	if n := len(routes.Shards); n == 0 || routes.Shards[n-1].End != ident.Slices {
		return errors.New("the routes do not cover every slice")
	}
	if c.id.Load() == nil { // the node is too old to name its cluster unasked, and the routes may lead to one that does
		var view api.Cluster
		if err := c.anyNode(ctx, http.MethodGet, "/v1/cluster", nil, &view); err != nil {
			return err
		}
		if view.ID == "" {
			return errors.New("the node is in no cluster")
		}
		c.id.CompareAndSwap(nil, &view.ID)
	}
	c.routes.Store(routes)
	return nil
}

// relearnRoutes asks the next node, since one that is cut off from its peers goes on giving its old routes.
func (c *Cluster) relearnRoutes(ctx context.Context) error {
	c.next.Add(1)
	return c.learnRoutes(ctx)
}

// atHost repeats a request until the leader of a slice's shard has taken it.
func (c *Cluster) atHost(ctx context.Context, slice ident.Slice, request func(url string, route api.Route) error) error {
	return retry(ctx, func() (err error) {
		routes := c.routes.Load()
		route := routes.Shards[sort.Search(len(routes.Shards), func(i int) bool { return slice < routes.Shards[i].End })]
		// The routes give gossip's choice of host, and any other replica may be the real one.
		for i, name := range append([]string{route.Host}, route.Replicas...) {
			if name == "" || i > 0 && name == route.Host {
				continue
			}
			if answer := request(routes.URLs[name], route); answer == nil || final(answer) {
				return answer
			} else if !api.HasCode(err, api.CodeOverloaded) { // which says more than that another replica does not lead
				err = answer
			}
		}
		return errors.Join(fmt.Errorf("no host for shard %d: %w", route.Shard, err), c.relearnRoutes(ctx))
	})
}

// everyShard makes a request of each shard. Each says for itself where it ends, so
// none is missed for having split since the routes were read.
func (c *Cluster) everyShard(ctx context.Context, request func(ctx context.Context, url string, at ident.Slice) (end ident.Slice, err error)) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(fanOut)
	for _, route := range c.routes.Load().Shards {
		all.Go(func() (err error) {
			for at := route.Start; at < route.End && err == nil; {
				err = c.atHost(ctx, at, func(url string, _ api.Route) error {
					end, err := request(ctx, url, at)
					at = max(at, end)
					return err
				})
			}
			return err
		})
	}
	return all.Wait()
}
