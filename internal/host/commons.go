package host

import (
	"cmp"
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// commons is what the shards of one node share: the program, the budgets, and what has been learned of handlers
// and callers. It outlasts their sessions.
type commons struct {
	Config
	quit    context.Context // ends as the host closes
	nShards atomic.Int64
	workers workers
	relay   *relay
	// answerHere stands in for [Config.Peers] on a node that has none.
	answerHere journal.Peers

	// The budgets.
	workspace                      workspace
	reads                          *admission.Places // see [journal.Config]
	services                       map[string]service
	timerWindows                   map[string]*timerWindow // by type
	unsavedTimersLimit             int                     // over all shards
	nFiring                        atomic.Int64            // timers that have been taken from the disk
	nAllowances                    atomic.Int64            // actors that have timers firing
	nRetryingTurns, nRetryingCalls atomic.Int64            // actors; see [retries]
	crashWindow                    crashWindow
	sweepPace                      sweepPace

	// What has been learned of the program.
	forecasts  map[*app.Handler]*forecast
	views      map[string]*views // by type
	hung       hung
	slowActors slowActors
	outdated   outdated

	// And of its callers.
	clients  admission.Accounts[api.Caller, client]
	refusals admission.Accounts[string, admission.LastRefusal] // by token
	spared   atomic.Int64                                      // unsaved bytes that no caller answers for
	requests atomic.Uint64                                     // for any shard, but for queries of indexes
	failures failureCache
	dropouts dropouts

	// For operators.
	metrics       metrics
	heat          heat
	complaint     rate.Sometimes // keeps a failing handler from flooding the log
	callComplaint rate.Sometimes // and a failing service
}

// newCommons leaves out the metrics and the relay.
func newCommons(quit context.Context, config Config) *commons {
	c := &commons{
		Config: config, quit: quit, workers: workers{idle: make(chan task)},
		workspace: newWorkspace(config.Workspace), reads: admission.NewPlaces(cmp.Or(config.Reads, 32)),
		services: map[string]service{}, timerWindows: map[string]*timerWindow{},
		unsavedTimersLimit: unsavedTimersPerCore * runtime.GOMAXPROCS(0),
		forecasts:          map[*app.Handler]*forecast{}, views: map[string]*views{},
		complaint: rate.Sometimes{Interval: time.Second}, callComplaint: rate.Sometimes{Interval: time.Second},
	}
	places := max(int(c.Workspace/workspacePerRun), 1)
	for _, typ := range c.Types {
		c.timerWindows[typ.Name] = &timerWindow{memory: c.Memory}
		c.views[typ.Name] = newViews(places)
		for message, handler := range typ.Handlers {
			f := newForecast(places)
			f.name, f.outcomes = typ.Name+"/"+message, c.Outcomes.Of(typ.Name, message)
			c.forecasts[handler] = f
		}
	}
	forCalls := newCallBudget(c.Memory.Limit(), len(c.Services))
	for name, s := range c.Services {
		c.services[name] = newService(s, forCalls)
	}
	return c
}

// shareOf is each hosted shard's part of something.
func (c *commons) shareOf(all int64) int64 { return all / max(c.nShards.Load(), 1) }

// shardBudget is each hosted shard's part of the MemoryBudget.
func (c *commons) shardBudget() int64 { return c.shareOf(c.MemoryBudget) }
