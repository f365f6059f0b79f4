package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/ops/bulk"
)

// bulkJob is what import, export and send-all share.
type bulkJob struct {
	conn     *connection
	term     *terminal
	rate     float64
	dryRun   bool
	anyOrder bool
	ifState  bool
	meter    *bulk.Meter
}

func newBulkJob(conn *connection, term *terminal, cmd *cobra.Command, unit string) *bulkJob {
	j := &bulkJob{conn: conn, term: term, meter: &bulk.Meter{Log: term.log, Escape: escapeControls}}
	if file, ok := term.log.(*os.File); ok {
		info, err := file.Stat()
		j.meter.Terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	cmd.Flags().Float64Var(&j.rate, "rate", 0, "the most "+unit+" a second (default: as many as the cluster takes)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if j.rate < 0 || math.IsNaN(j.rate) {
			return usagef("--rate must be above 0")
		}
		return nil
	}
	return j
}

func newSendingJob(conn *connection, term *terminal, cmd *cobra.Command) *bulkJob {
	j := newBulkJob(conn, term, cmd, "messages")
	cmd.Flags().BoolVar(&j.dryRun, "dry-run", false, "print the messages as JSON Lines, and send none")
	return j
}

// send sends the items, and says what has become of them.
func (j *bulkJob) send(ctx context.Context, items bulk.Items) error {
	if j.dryRun {
		return j.show(ctx, items)
	}
	config := j.conn.clientConfig()
	config.IfState = j.ifState
	cluster, err := client.New(config)
	if err != nil {
		return err
	}
	began, stop := time.Now(), j.meter.Start()
	err = (&bulk.Sender{Client: cluster, Limiter: bulk.Limiter(j.rate), Meter: j.meter, AnyOrder: j.anyOrder, IfState: j.ifState, Patience: j.conn.timeout}).Run(ctx, items)
	counts := stop()
	if err = errors.Join(err, failuresIn(counts)); err != nil {
		if counts == (bulk.Counts{}) && !transient(err) {
			return err
		}
		err = fmt.Errorf("%w\nIt is safe to run the command again, with the same ids: nothing counts twice", err)
	}
	return errors.Join(err, j.term.print(counts, func(w io.Writer) {
		fmt.Fprintf(w, "%s applied, %s applied before, %s failed, in %v.\n",
			humanize.Comma(counts.Done), humanize.Comma(counts.Duplicates), humanize.Comma(counts.Failed), time.Since(began).Round(10*time.Millisecond))
		if counts.Gone > 0 {
			fmt.Fprintf(w, "%s had ended or been erased meanwhile, and got nothing.\n", humanize.Comma(counts.Gone))
		}
	}))
}

func (j *bulkJob) show(ctx context.Context, items bulk.Items) (err error) {
	out, stop := bufio.NewWriter(j.term.out), j.meter.Start()
	defer func() { err = errors.Join(err, out.Flush(), failuresIn(stop())) }()
	lines := jsontext.NewEncoder(out, jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true)) // half an emoji is for the node to judge
	for item, err := range items {
		if item.Flaw != nil {
			j.meter.Fail(item.String(), item.Flaw)
		} else if err == nil {
			j.meter.Done(1, false)
			err = json.MarshalEncode(lines, bulk.Send{Type: item.Type, Key: item.Key, Message: item.Name, ID: item.ID, Body: []byte(item.Body)})
		}
		if err := errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

func failuresIn(counts bulk.Counts) error {
	if counts.Failed == 0 {
		return nil
	}
	return fmt.Errorf("%s failed, as listed above", humanize.Comma(counts.Failed))
}
