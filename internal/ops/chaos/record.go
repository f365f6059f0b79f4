package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
)

// Recording describes a run on a cluster that somebody else starts, breaks and
// heals: one on separate machines, say, whose power can really be cut.
type Recording struct {
	Nodes       []workload.Node
	Credentials api.Credentials
	Seed        uint64 // must be new to the cluster
	Rate        int
	Duration    time.Duration // by the end of which all must be healed
	// ClockError bounds how far any node's clock is from this machine's.
	ClockError time.Duration
}

// Record keeps the cluster busy, lets it settle, and saves the history for
// [Recheck]. If ctx ends, it stops the load early and still does the rest.
func Record(ctx context.Context, r Recording, path string) error {
	recorder := checker.NewRecorder()
	load := workload.New(workload.Config{Nodes: r.Nodes, Credentials: r.Credentials, Recorder: recorder, Seed: r.Seed, Rate: r.Rate})
	defer load.Close()
	loading, stop := context.WithTimeout(ctx, r.Duration)
	defer stop()
	load.Run(loading)
	unsettled := load.Settle(context.WithoutCancel(ctx))
	h := recorder.History()
	h.ClockError = r.ClockError
	return errors.Join(unsettled, Save(h, path))
}

// toldFault is a line of a faults file: a [checker.Fault] timed by the wall
// clock, since whoever caused it cannot read the history's.
type toldFault struct {
	checker.Fault
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
}

// addFaults adds the faults in a file of JSON lines to a history.
func addFaults(h *checker.History, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields() // a misspelt "minority" would switch its check off
	for n := 1; ; n++ {
		var f toldFault
		switch err := decoder.Decode(&f); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("fault %d in %s: %w", n, path, err)
		case f.StartMs < h.Began.UnixMilli() || f.EndMs < f.StartMs:
			return fmt.Errorf("fault %d in %s needs a start_ms after the history began, at %d, and an end_ms after that", n, path, h.Began.UnixMilli())
		}
		f.Start, f.End = time.UnixMilli(f.StartMs).Sub(h.Began), time.UnixMilli(f.EndMs).Sub(h.Began)
		h.Faults = append(h.Faults, f.Fault)
	}
}
