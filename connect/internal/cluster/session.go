// Package cluster ties the work of a source or a sink to one history of one Keelhaul cluster.
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// setupFaults are rejections that say nothing of a record: every record would get the same. They
// are waited out, since a record that left its place for one of them could be passed by the next.
var setupFaults = []client.Code{client.CodeUnauthenticated, client.CodeForbidden, client.CodeUnknownType, client.CodeUnknownMessage}

// Session is a client of one history. A restore or a forced recovery founds another, which may lack what this one acknowledged.
type Session struct {
	*client.Client
	// History was read before the client's first request, so no answer is from an earlier one. No send is applied in a later one.
	History string
	// These are of the History, as in [api.Cluster]. Earlier releases do not give them all.
	Lineage        string
	BreaksMs       []int64
	AllBreaksDated bool

	settings *config.Keelhaul
	http     *http.Client
	answered atomic.Int64              // which URL last did
	until    atomic.Pointer[time.Time] // see [Session.SendUntil]
	version  atomic.Uint32             // the highest cluster version that a node has told
	watching sync.WaitGroup
	stop     context.CancelCauseFunc
}

// Open returns a session, and a context that ends if the cluster moves to another history.
func Open(ctx context.Context, settings *config.Keelhaul, status *job.Status) (context.Context, *Session, error) {
	credentials, err := settings.Credentials()
	if err != nil {
		return nil, nil, err
	}
	s := &Session{settings: settings, http: api.Credentials{TLS: credentials.TLS}.Client(new(http.Transport))}
	view, err := s.view(ctx)
	if err == nil {
		s.Client, err = client.New(client.Config{
			URLs: settings.URLs, TLS: credentials.TLS, Token: credentials.Token, Cluster: view.ID, History: view.History,
			WaitOut: setupFaults, MaxPendingBytes: 16 << 20, Dial: s.dial,
		})
	}
	if err != nil {
		s.http.CloseIdleConnections()
		return nil, nil, err
	}
	s.History, s.Lineage = view.History, view.Lineage
	s.BreaksMs, s.AllBreaksDated = view.BreaksMs, view.AllBreaksDated
	ctx, s.stop = context.WithCancelCause(ctx)
	s.watching.Go(func() { s.watch(ctx, status) })
	s.watching.Go(func() {
		<-ctx.Done()
		s.Client.Close() // which also frees whoever waits for room
	})
	return ctx, s, nil
}

// Fail ends the session's context, with err as the cause unless it has one.
func (s *Session) Fail(err error) { s.stop(err) }

// FencesProducers reports whether the cluster has reached the version in which a send may have an [api.Producer].
func (s *Session) FencesProducers() bool { return s.version.Load() >= api.ProducerVersion }

// KnowsRetries reports whether the cluster has reached the version in which a send may have [api.HeaderRetries].
func (s *Session) KnowsRetries() bool { return s.version.Load() >= api.RetriesVersion }

// LastErasure returns the position of the turn that last erased an actor, as [api.History] has it.
func (s *Session) LastErasure(ctx context.Context, actor ident.Actor) (uint64, error) {
	if s.version.Load() < api.LastErasureVersion {
		return 0, fmt.Errorf("not every node can tell before cluster version %d", api.LastErasureVersion)
	}
	var page api.History
	err := s.Get(ctx, api.ActorPath(actor)+"/history?limit=1", func(answer []byte) error { return json.Unmarshal(answer, &page) })
	return uint64(page.LastErasure), err
}

// Close fails whatever is unanswered.
func (s *Session) Close() {
	s.stop(nil)
	s.watching.Wait()
	s.http.CloseIdleConnections()
}

func (s *Session) watch(ctx context.Context, status *job.Status) {
	for job.Sleep(ctx, time.Second) {
		if token, err := s.settings.Token.Read(); err == nil { // or else the view fails
			s.SetToken(token)
		}
		switch view, err := s.view(ctx); {
		case ctx.Err() != nil:
		case err == nil && view.History != s.History:
			s.Fail(errors.New("the cluster has been restored, recovered by force or replaced"))
		default:
			status.Report("keelhaul", err)
		}
	}
}

// view asks a node that serves.
func (s *Session) view(ctx context.Context) (view api.Cluster, err error) {
	err = s.Get(ctx, "/v1/cluster", func(answer []byte) error {
		view = api.Cluster{}
		if err := json.Unmarshal(answer, &view); err != nil {
			return err
		} else if !view.InMajority || view.Waiting != "" || view.History == "" {
			return fmt.Errorf("it is not ready: %s", view.Waiting)
		} else if view.Version > s.version.Load() {
			s.version.Store(view.Version)
		}
		return nil
	})
	return view, err
}

// Get asks one node after another for a document, until take accepts an answer.
func (s *Session) Get(ctx context.Context, path string, take func(answer []byte) error) (failure error) {
	urls, last := s.settings.URLs, int(s.answered.Load())
	for n := range urls {
		i := (last + n) % len(urls)
		err := s.get(ctx, urls[i]+path, take)
		if err == nil {
			s.answered.Store(int64(i))
			return nil
		} else if _, spoke := errors.AsType[*api.Error](err); spoke || failure == nil {
			failure = fmt.Errorf("asking Keelhaul at %s: %w", urls[i], err)
		}
	}
	return failure
}

func (s *Session) get(ctx context.Context, url string, take func([]byte) error) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	token, err := s.settings.Token.Read()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	api.Credentials{Token: token}.Authorize(request)
	response, err := s.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, 64<<20))
	if err != nil {
		return err
	} else if response.StatusCode == http.StatusOK {
		return take(answer)
	} else if problem := api.DecodeError(answer); problem != nil {
		return problem
	}
	return errors.New(response.Status)
}
