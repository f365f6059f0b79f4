package backup

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Verify reads a whole backup, and returns its manifest if nothing is amiss.
func Verify(ctx context.Context, store Store, o Options) (*Manifest, error) {
	return verify(ctx, store, o, nil)
}

func verify(ctx context.Context, store Store, o Options, schemas []byte) (*Manifest, error) {
	m, err := readManifest(ctx, store)
	if err != nil {
		return nil, err
	} else if err := m.supplySchemas(schemas); err != nil {
		return nil, err
	}
	return m, m.everyPart(ctx, store, o, "Verifying", func(context.Context, api.Rows) error { return nil })
}

// everyPart reads and checks the parts, several at a time, and gives each to use.
func (m *Manifest) everyPart(ctx context.Context, store Store, o Options, step string, use func(context.Context, api.Rows) error) error {
	progress := o.begin(step, m.Summary().Files, "files")
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(o.parallel())
	for s := range m.Shards {
		for i := range m.Shards[s].Parts {
			all.Go(func() error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				rows, err := m.readPart(ctx, store, &m.Shards[s], i)
				if err == nil {
					err = use(ctx, rows)
				}
				if err == nil {
					progress.add(1, len(rows))
				}
				return err
			})
		}
	}
	return all.Wait()
}

// Target is the cluster that a backup is to become.
type Target struct {
	*Cluster
	// Shape has its nodes, shards and replicas. The retention is the backup's,
	// because rows are filed by fractions of it.
	Shape api.Init
	// Found waits for the nodes to meet, and sends one of them the init.
	Found func(context.Context, api.Init) error
	// TokensAbove is the highest token known from elsewhere, such as an earlier
	// restore of the same backup.
	TokensAbove ident.Token
	// ReleaseCalls has the cluster open without a hold. One of cluster version 12 is released just after it opens.
	ReleaseCalls bool
	// Unsettled has that happen to any cluster, and leaves its books open: see [api.ReleaseCalls.Settled].
	Unsettled bool
	// Schemas is a file with the record of schemas, for a backup that has lost it. See [ErrNoSchemas].
	Schemas []byte
}

// Restore verifies a backup, founds a cluster, fills it, and only then lets it
// work. If it is interrupted the cluster stays closed, and Restore may be run again.
// Once the cluster has opened, Restore fails: it cannot take back what that has done since.
func Restore(ctx context.Context, store Store, t Target, o Options) (*Manifest, error) {
	m, err := verify(ctx, store, o, t.Schemas)
	if err != nil {
		return nil, err
	}
	name, err := t.found(ctx, m)
	if err != nil {
		return nil, err
	}
	if err := retry(ctx, func() error { return t.learnRoutes(ctx) }); err != nil {
		return nil, err
	}

	l := loader{Cluster: t.Cluster, backup: name, marked: erasuresMarkedFrom(m), lanes: semaphore.NewWeighted(allLanes)}
	for _, s := range m.Shards {
		l.ageMs = max(l.ageMs, s.AgeMs)
	}
	if err := m.everyPart(ctx, store, o, "Loading", l.deal); err != nil {
		return nil, err
	}
	// A shard that got no rows needs the age too.
	if err := t.everyShard(ctx, func(ctx context.Context, url string, at ident.Slice) (ident.Slice, error) {
		return l.load(ctx, url, at, nil, false)
	}); err != nil {
		return nil, err
	}
	var opened api.Cluster
	err = retry(ctx, func() error {
		path := fmt.Sprint("/v1/restore/finish?release_calls=", t.ReleaseCalls && !t.Unsettled)
		return t.anyNode(ctx, http.MethodPost, path, map[string]string{"backup": name}, &opened)
	})
	if err != nil || !t.ReleaseCalls || opened.CallsHeld == "" {
		return m, err
	}
	if err := retry(ctx, func() error {
		return t.anyNode(ctx, http.MethodPost, "/v1/calls/release", api.ReleaseCalls{Hold: opened.CallsHeld}, new(struct{}))
	}); err != nil {
		return m, fmt.Errorf("the cluster is restored, but its calls may still be held; run `keelhaul calls release`: %w", err)
	}
	return m, nil
}

// erasuresMarkedFrom is the token from which all of a backup's receipts say if their turns erased, or 0 if none is known.
func erasuresMarkedFrom(m *Manifest) (from ident.Token) {
	for _, s := range m.Shards {
		if s.ErasuresMarkedFrom == 0 {
			return 0
		}
		from = max(from, s.ErasuresMarkedFrom)
	}
	return from
}

// recoveriesAfter is the count that a restored cluster starts from, given the highest count in its backup, and a token from elsewhere.
func recoveriesAfter(n uint32, above ident.Token) uint32 {
	for above < api.DatedTokens && n < uint32(above/api.TokensPerRecovery) {
		n += api.RecoveriesPerRestore
	}
	return n + api.RecoveriesPerRestore
}

// restoreOf founds a successor of a cluster. It takes the arguments of [recoveriesAfter].
func restoreOf(o api.Origin, name string, recoveries uint32, above ident.Token) *api.Restore {
	lineage := o.Lineage
	if lineage == 0 {
		lineage, _ = strconv.ParseUint(o.Cluster, 16, 64)
	}
	recoveries = recoveriesAfter(recoveries, above)
	if o.ClusterVersion >= api.ScansVersion { // a remainder would say that a recovery has had no scan
		recoveries += -recoveries % api.RecoveriesPerRestore
	}
	return &api.Restore{
		Backup: name, ClusterVersion: o.ClusterVersion, Schemas: o.Schemas, Lineage: lineage, Recoveries: recoveries,
		HoldDatesMs: o.HoldDatesMs, AllBreaksDated: o.AllBreaksDated, ServiceHolds: o.ServiceHolds,
		LeastRetentionMs: o.LeastRetentionMs, Unconfirmed: o.Unconfirmed,
	}
}

// found founds the cluster unless an earlier run has, and fails unless it still waits for rows.
// It returns the name that the nodes know the restore by.
func (t Target) found(ctx context.Context, m *Manifest) (name string, err error) {
	if err := api.CheckTokensAbove(t.TokensAbove); err != nil {
		return "", err
	}
	highest, recoveries := t.TokensAbove, uint32(0)
	for _, s := range m.Shards {
		highest, recoveries = max(highest, s.Token), max(recoveries, s.Recoveries)
	}
	attempt := attemptOf(m, t.Shape, highest)
	request := t.Shape
	request.RetentionMs = m.RetentionMs
	request.Restore = restoreOf(m.Origin, attempt.name(), recoveries, t.TokensAbove)
	request.Restore.TokensAbove = highest
	if err := t.foundOnAnyRelease(ctx, request); err != nil && !api.HasCode(err, api.CodeAlreadyInitialized) {
		return "", err
	}
	var view api.Cluster
	for range t.URLs { // a node that has come back with an empty folder does not know how the cluster began
		if err := retry(ctx, func() error { return t.anyNode(ctx, http.MethodGet, "/v1/cluster", nil, &view) }); err != nil {
			return "", err
		} else if view.Initialized {
			break
		}
		t.next.Add(1)
	}
	return attempt.name(), attempt.resumes(&view)
}

// foundOnAnyRelease leaves out the members that the nodes of an earlier release refuse, if the backup can do
// without them. Their program has no version to ask for until they are in a cluster.
func (t Target) foundOnAnyRelease(ctx context.Context, request api.Init) error {
	r := request.Restore
	tooNew := api.Errorf(api.CodeConflict, "the backup is of cluster version %d, and the nodes' program is older; upgrade them", r.ClusterVersion)
	err := t.Found(ctx, request)
	if refuses(err, "schemas") || refuses(err, "tokens_above") {
		if r.ClusterVersion >= api.ScansVersion {
			return tooNew
		} else if r.TokensAbove >= ident.Token(r.Recoveries)*api.TokensPerRecovery { // their tokens follow only the count
			return api.Errorf(api.CodeConflict, "the nodes' program is older than this command, which cannot put tokens above %d there; restore with the command of their release", r.TokensAbove)
		}
		r.TokensAbove = 0
		err = t.Found(ctx, request)
	}
	if refuses(err, "lineage") {
		if r.ClusterVersion >= api.LineageVersion {
			return tooNew
		}
		r.Lineage = 0
		err = t.Found(ctx, request)
	}
	return err
}

// refuses reports whether a node has refused a request for a member that it does not know.
func refuses(err error, member string) bool {
	return api.HasCode(err, api.CodeInvalid) && strings.Contains(err.Error(), "unknown object member name "+strconv.Quote(member))
}

// loader gives rows to the new cluster's shards.
type loader struct {
	*Cluster
	backup string
	ageMs  uint64
	marked ident.Token         // see [api.Cargo]
	lanes  *semaphore.Weighted // a run takes one, or all if it is sent alone
}

// A node keeps room for as much from each of its peers as it is sent itself. So rows that have been refused
// for crowdedFor are sent alone, once the nodes have had settleTime to measure what came before.
const crowdedFor, settleTime = 5 * time.Second, time.Second

// askTime is how long a node may take to say whether it has room.
const askTime = 3 * time.Second

// allLanes is the size of [loader.lanes].
const allLanes = math.MaxInt32

// deal sends each run of rows to the shard that it now belongs in. The rows must be whole.
func (l loader) deal(ctx context.Context, rows api.Rows) error {
	for alone := false; len(rows) > 0; {
		sent, err := l.sendRun(ctx, rows, alone)
		if err != nil {
			return err
		}
		rows, alone = rows[sent:], sent == 0
	}
	return nil
}

// sendRun returns how many bytes of the rows were taken, or zero if they should be sent alone.
func (l loader) sendRun(ctx context.Context, rows api.Rows, alone bool) (sent int, err error) {
	lanes := int64(1)
	if alone {
		lanes = allLanes
	}
	if err := l.lanes.Acquire(ctx, lanes); err != nil {
		return 0, err
	}
	defer l.lanes.Release(lanes)
	if alone && !wake.After(ctx, settleTime) {
		return 0, context.Cause(ctx)
	}
	first, _, _ := rows.Next()
	began := time.Now()
	err = l.atHost(ctx, first.Slice(), func(url string, route api.Route) error {
		run := leading(rows, ident.Range{Start: route.Start, End: route.End})
		if alone {
			if err := l.askForRoom(ctx, route, len(run)); err != nil {
				return err
			}
		}
		_, err := l.load(ctx, url, first.Slice(), run, alone)
		if err == nil {
			sent = len(run)
		} else if !alone && api.HasCode(err, api.CodeOverloaded) && time.Since(began) > crowdedFor {
			return nil
		}
		return err
	})
	return sent, err
}

// askForRoom fails if a replica says that it lacks the room, since the host knows only its own. One that is down has no say.
func (l loader) askForRoom(ctx context.Context, route api.Route, bytes int) error {
	for _, name := range route.Replicas {
		url := fmt.Sprintf("%s&coming=%d", l.rowsURL(l.routes.Load().URLs[name], route.Start), bytes)
		if err := l.request(ctx, askTime, http.MethodPost, url, api.Rows(nil), new(api.Loaded)); api.HasCode(err, api.CodeOverloaded) {
			return err
		}
	}
	return nil
}

func (l loader) rowsURL(node string, at ident.Slice) string {
	const form = "%s/v1/restore/rows?backup=%s&slice=%d&age_ms=%d&erasures_marked_from=%d"
	return fmt.Sprintf(form, node, l.backup, at, l.ageMs, l.marked)
}

// leading returns up to a page of the first rows, as far as they are in r.
func leading(rows api.Rows, r ident.Range) api.Rows {
	rest := rows
	for len(rows)-len(rest) < limits.PageFull {
		row, after, ok := rest.Next()
		if !ok || !r.Contains(row.Slice()) {
			break
		}
		rest = after
	}
	return rows[:len(rows)-len(rest)]
}

func (l loader) load(ctx context.Context, url string, at ident.Slice, rows api.Rows, alone bool) (end ident.Slice, err error) {
	var loaded api.Loaded
	url = l.rowsURL(url, at)
	if alone {
		url += "&alone=true"
	}
	for { // since only the host will do
		doublings := l.doublings.Load()
		slow, err := l.postRows(ctx, int(doublings), url, rows, &loaded)
		if !slow {
			return loaded.End, err
		}
		l.doublings.CompareAndSwap(doublings, doublings+1)
	}
}
