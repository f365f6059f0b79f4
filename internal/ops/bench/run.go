package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// catchUp is how long after its end a run that fell behind may go on sending.
	catchUp = 5 * time.Second
	// floodRest is how long after a flood the totals are read. By then nothing that
	// was given up can still be applied, and the cluster's recovery has been undisturbed.
	floodRest = api.DefaultTimeout + 2*time.Second
	// maxReads bounds the connections that the Go client's reads take during a stall.
	maxReads = 2048
	// readyTimeout is how long a cluster has to answer at all before a run.
	readyTimeout = 15 * time.Second
)

// run is one part of a run. Its sources make the load; answers come back on
// many goroutines, and meet those only in the window, the ledger and the meter.
type run struct {
	Config
	prefix   string // of keys and ids
	serials  atomic.Int64
	first    *source // also makes what comes before the load
	ordering stripes // by shipment: an event is sent in the order in which the ledger numbers it
	picker   picker

	cluster *client.Client
	http    *http.Client
	driver  driver
	window  *window
	reads   atomic.Int32
	readers sync.WaitGroup

	ledger *ledger
	meter  *meter
	// rechecks is set if the ledger is an earlier run's, which may have ended with events unanswered.
	rechecks bool
}

// open connects to the cluster, and makes sure that it runs Parcelwise.
func open(ctx context.Context, config Config) (*run, error) {
	if err := config.Complete(); err != nil {
		return nil, err
	}
	r := &run{
		Config: config,
		prefix: config.Run + "-" + strconv.Itoa(config.Part) + "-",
		window: newWindow(config.Window),
		http:   &http.Client{Transport: config.transport},
	}
	r.first = r.newSource()
	if config.transport == nil {
		// Without a limit, a load that is short of time dials for every request, and drowns in its own handshakes.
		perNode := config.Connections/len(config.URLs) + 1
		transport := &http.Transport{MaxConnsPerHost: perNode, MaxIdleConnsPerHost: perNode, DisableCompression: true}
		if config.Dial != nil {
			transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return config.Dial(ctx, address) }
		}
		r.http = config.Credentials.Client(transport)
	}
	var err error
	if r.cluster, err = r.newClient(); err != nil {
		return nil, err
	}
	r.driver = r.cluster
	if r.Via != ViaClient {
		r.driver = newHTTPDriver(r.Workload, r.URLs, r.http.Transport)
	} else if r.Flood { // which closes its driver before the totals are read
		if r.driver, err = r.newClient(); err != nil {
			r.cluster.Close()
			return nil, err
		}
	}

	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	first, err := r.cluster.Read(ctx, shipmentType, r.shipmentKey(0))
	if err != nil {
		err = fmt.Errorf("the benchmark needs a working Parcelwise cluster: %w", err)
	} else if first.Position != 0 {
		err = fmt.Errorf("this cluster has had a run named %q; choose another --run", r.Run)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *run) newClient() (*client.Client, error) {
	return client.New(client.Config{
		URLs:            r.URLs,
		TLS:             r.Credentials.TLS,
		Token:           r.Credentials.Token,
		Dial:            r.Dial,
		Transport:       r.transport,
		MaxPendingBytes: r.pendingBytes(),
	})
}

// pendingBytes sizes the client's budget. When saturating, the window alone sets
// the depth. At a fixed rate the client runs out first, so that it turns away the
// events of a stranded shard before they fill the window and hold up the rest.
func (r *run) pendingBytes() int {
	const leastPerMessage = 400
	const manifests = 32 // under way at once, before the run
	message := leastPerMessage + r.meanNoteBytes()
	if r.Rate == 0 {
		return max(4*r.Window*message, manifests*r.StateBytes)
	}
	return max(max(r.Window/2, 1)*message, manifests*r.StateBytes)
}

func (r *run) close() {
	r.driver.Close()
	r.cluster.Close()
	r.readers.Wait()
	r.http.CloseIdleConnections()
}

// Run makes one part's load and checks the outcome. Wrong answers are in the
// result; an error means that there is no result.
func Run(ctx context.Context, config Config) (*Result, error) {
	r, err := open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.close()
	defer context.AfterFunc(ctx, r.cluster.Close)() // in case the load is blocked in it
	r.picker = newPicker(r.Workload, r.Part)
	r.ledger = newLedger(r.picker.keys, r.Via == ViaClient)
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	nodes := r.nodeURLs(ctx)
	start, err := r.awaitStart(ctx)
	if err != nil {
		return nil, err
	}

	r.meter = newMeter(start.Add(r.Warmup), r.Duration)
	var cpu *CPU
	var observers sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	observers.Go(func() { r.showProgress(watching, start) })
	if r.Enough == nil { // or there is no telling when to look
		observers.Go(func() { cpu = r.measureCPU(ctx, nodes) })
	}
	if r.Flood {
		r.flood(ctx, start)
	} else {
		r.generate(ctx, start)
	}
	unanswered := r.window.drain(ctx, r.Patience)
	stopWatching()
	observers.Wait()
	if r.Flood {
		wake.After(ctx, time.Until(start.Add(r.Warmup+r.Duration+floodRest)))
	}

	result := &Result{Workload: r.Workload, Covers: []int{r.Part}, StartMs: r.meter.zero.UnixMilli(), CPU: cpu}
	if unanswered > 0 {
		r.ledger.fail("%d operations were still unanswered after %v without progress", unanswered, r.Patience)
		r.close()
	}
	r.ledger.checkColdReplies()
	if r.Ledger != nil {
		if err := r.ledger.save(r.Ledger, r.prefix); err != nil {
			r.ledger.fail("the ledger could not be saved: %v", err)
		}
	}
	if unanswered == 0 {
		r.say("Checking the totals")
		result.ActorsChecked = r.checkTotals(ctx)
		result.FeeToCharge, result.TimerLateness = r.sampleLateness(ctx)
		if r.EveryFee {
			r.timeCharges(ctx)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.meter.report(result)
	if plain, ok := r.driver.(*httpDriver); ok {
		result.Attempts = plain.attempts.Attempts
	}
	result.Wrong, result.Examples = r.ledger.wrong, r.ledger.examples
	result.derive()
	return result, nil
}

func (r *run) awaitStart(ctx context.Context) (time.Time, error) {
	if r.Start.IsZero() {
		return time.Now(), nil
	}
	now := time.Now() // read once, since a busy machine may stop the process between two readings
	wait := r.Start.Sub(now)
	if wait < 0 {
		return r.Start, fmt.Errorf("this part was ready %v after the common start; give a later --start, and a new --run", -wait.Round(time.Millisecond))
	}
	r.say("Starting in %v", wait.Round(time.Second))
	start := now.Add(wait) // by the monotonic clock, so that a step of the wall clock does not matter
	wake.After(ctx, time.Until(start))
	return start, ctx.Err()
}

// flood issues the load at its rate, waits for nothing, and gives up at the end.
func (r *run) flood(ctx context.Context, start time.Time) {
	end := start.Add(r.Warmup + r.Duration)
	if blocking, ok := r.driver.(*client.Client); ok {
		defer time.AfterFunc(time.Until(end), blocking.Close).Stop()
	}
	defer r.driver.Close()
	gap := float64(time.Second) / (float64(r.Rate) * r.picker.share)
	events := int64(float64(end.Sub(start))/gap + 0.5)
	for i := range events {
		due := start.Add(time.Duration(float64(i) * gap))
		if wait := time.Until(due); wait > 0 {
			r.sleep(wait)
		}
		if ctx.Err() != nil || time.Now().After(end) {
			r.meter.unsent(events - i)
			return
		}
		if !r.window.tryAcquire() {
			r.meter.unsent(1)
			continue
		}
		r.meter.departed(due)
		r.first.issue(ctx, due, due.Add(time.Duration(gap)))
	}
}

// send reports whether the driver took the event.
func (r *run) send(e *event, acknowledged func()) bool {
	defer r.ordering.lock(e.shipment).Unlock()
	least := r.ledger.sending(e)
	took := r.offer(e.Message, func(ack client.Ack) {
		acknowledged()
		r.ledger.acknowledged(e, least, ack)
	}, func() { r.ledger.unsent(e) })
	if !took {
		r.ledger.unsent(e)
	}
	return took
}

func (r *run) repeat(first answered) {
	m := first.Message
	if r.Via != ViaClient { // whose order must bear redeliveries
		m.Ordering = client.AnyOrder
	}
	r.submit(m, func(ack client.Ack) {
		r.ledger.repeated(first, ack)
		r.meter.duplicate()
	})
}

// submit hands a message to the driver, and frees its place in the window when it
// is done with. No message of the load has a reason to fail.
func (r *run) submit(m client.Message, acknowledged func(client.Ack)) bool {
	return r.offer(m, acknowledged, func() {})
}

// offer is submit, for a caller that must know if the message is turned away for good.
func (r *run) offer(m client.Message, acknowledged func(client.Ack), turnedAway func()) bool {
	id, key := m.ID, m.Key
	done := func(ack client.Ack, err error) {
		if err == nil {
			acknowledged(ack)
		} else if errors.Is(err, errTurnedAway) {
			turnedAway()
		} else if !ourChoice(err) {
			r.ledger.fail("event %s to shipment %s failed: %v", id, key, err)
		}
		r.window.release()
	}
	err := r.driver.Go(context.Background(), m, done)
	if err != nil {
		done(client.Ack{}, err)
	}
	return err == nil
}

// ourChoice reports whether an operation failed because the load gave it up.
func ourChoice(err error) bool {
	return errors.Is(err, client.ErrBacklog) || errors.Is(err, client.ErrClosed) || errors.Is(err, errTurnedAway) || errors.Is(err, errUnknown)
}

func (r *run) read(shipment int, answered func()) {
	key, least := r.shipmentKey(shipment), r.ledger.reading(shipment)
	r.reads.Add(1)
	r.readers.Go(func() {
		defer r.window.release()
		defer r.reads.Add(-1)
		got, err := readState[shipmentState](context.Background(), r.driver, shipmentType, key)
		if err == nil {
			answered()
			r.ledger.read(shipment, key, least, got)
		} else if !ourChoice(err) {
			r.ledger.fail("a read of shipment %s failed: %v", key, err)
		}
	})
}

func readState[S any](ctx context.Context, d driver, actorType, key string) (state S, err error) {
	read, err := d.Read(ctx, actorType, key)
	if err == nil {
		err = json.Unmarshal(read.State, &state)
	}
	return state, err
}
