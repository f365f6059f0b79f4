package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/bench"
)

func benchCommand(conn *connection, term *terminal) *cobra.Command {
	config := bench.Config{Workload: bench.Default()}
	var part, start, out, ledger string
	var mix map[string]int
	var records *recorder
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Load a Parcelwise cluster, measure it, and check every answer",
		Long: `Bench sends the Parcelwise mix to fresh actors, at a fixed --rate or as fast as
the cluster answers. It checks each answer and then each actor's totals, and exits
1 if any is wrong. See bench/README.md.`,
		Example: `  keelhaul bench --rate 20000
  keelhaul bench --via http --distribution uniform --duration 1m`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			err := errors.Join(parsePart(part, &config), parseStart(start, &config), parseMix(mix, &config))
			if err == nil {
				config.URLs, config.Credentials, config.Progress = conn.urls, conn.credentials, term.log
				err = config.Complete()
			}
			if err != nil {
				return usageError{err}
			}
			if ledger != "" {
				file, err := os.Create(ledger)
				if err != nil {
					return err
				}
				defer file.Close()
				config.Ledger = file
			}
			result, err := bench.RunAlone(cmd.Context(), config)
			if err != nil {
				return err
			}
			return errors.Join(records.record(result.Summary()), report(term, result, out))
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&config.Rate, "rate", 0, "events a second, over all parts (default: saturate)")
	flags.IntVar(&config.RiseFrom, "rise-from", 0, "warm up at this rate, and rise evenly from it to --rate")
	flags.DurationVar(&config.Rise, "rise", 0, "how much of the measured time that rise takes")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "the measured time")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "load before the measured time")
	flags.StringVar(&config.Via, "via", config.Via, "client (the Go client), http (a request an event, to each --url in turn), batch (of a hundred, likewise) or balancer (a request an event, to a random --url)")
	flags.IntVar(&config.Connections, "connections", 0, "the most plain HTTP requests under way (default: --window)")
	flags.BoolVar(&config.HangUp, "hang-up", false, "send no Keelhaul-Timeout-Ms, and close the connection after 2 s")
	flags.BoolVar(&config.Chained, "chained", false, "by plain HTTP, name each shipment's last event in Keelhaul-After")
	flags.BoolVar(&config.Flood, "flood", false, "keep to --rate whatever the cluster does, and give up what is unanswered at the end")
	flags.BoolVar(&config.NoRetry, "no-retry", false, "in a --flood, give each plain HTTP request one attempt")
	flags.BoolVar(&config.EveryFee, "every-fee", false, "afterwards, look up when each fee was charged")
	flags.IntVar(&config.Window, "window", 0, "the most unanswered operations (default: to suit --rate and --via)")
	flags.IntVar(&config.Keys, "keys", config.Keys, "active shipments, over all parts")
	flags.StringVar(&config.Distribution, "distribution", config.Distribution, "of keys: zipf, uniform or hot")
	flags.IntVar(&config.MaxKeyRate, "max-key-rate", 0, "cap on the busiest shipments' events a second")
	flags.BoolVar(&config.Touch, "touch", false, "send one event to every active shipment first")
	flags.IntVar(&config.StateBytes, "state-bytes", 0, "first give every active shipment a manifest of this size")
	flags.IntVar(&config.PastEvents, "past-events", 0, "first give the busiest shipment so many payments, and the next three a half, a third and a quarter of that")
	flags.IntVar(&config.Stored, "stored", 0, "shipments that 'bench preload' has stored")
	flags.Float64Var(&config.ColdPercent, "cold", 0, "percent of events that go to a stored shipment")
	flags.StringToIntVar(&mix, "mix", nil, "weights; those left out are 0 (default carrier=70,fee=10,payment=15,deadline=5,duplicate=2,read=2)")
	flags.IntVar(&config.NoteBytes, "note-bytes", config.NoteBytes, "padding in each message")
	flags.IntVar(&config.MaxNoteBytes, "max-note-bytes", 0, "make the padding uneven, from --note-bytes up to this")
	flags.BoolVar(&config.RandomIDs, "random-ids", false, "ids in no order, as UUIDs are (default: they count up)")
	flags.StringVar(&part, "part", "1/1", "this machine's part of the load")
	flags.StringVar(&config.Run, "run", "", "a new name, the same for all parts (default: a random one)")
	flags.StringVar(&start, "start", "", "when all parts start, in Unix seconds or RFC 3339")
	flags.DurationVar(&config.Patience, "patience", time.Minute, "how long to wait without progress, after the load")
	flags.StringVar(&out, "out", "", "also write the full result, as JSON, to this file")
	flags.StringVar(&ledger, "ledger", "", "write all that was acknowledged to this file, for 'bench check'")
	records = newRecorder(cmd)
	cmd.AddCommand(benchPreloadCommand(conn, term.log), benchMergeCommand(term), benchCheckCommand(conn, term), benchLocalCommand(conn, term))
	return cmd
}

func benchPreloadCommand(conn *connection, log io.Writer) *cobra.Command {
	config := bench.Config{Workload: bench.Default()}
	var part string
	cmd := &cobra.Command{
		Use:     "preload --stored N",
		Short:   "Store a population of shipments, for runs with --cold",
		Example: "  keelhaul bench preload --stored 40000000 --part 1/4",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := parsePart(part, &config); err != nil {
				return usageError{err}
			}
			config.URLs, config.Credentials, config.Progress = conn.urls, conn.credentials, log
			return bench.Preload(cmd.Context(), config)
		},
	}
	cmd.Flags().IntVar(&config.Stored, "stored", 0, "how many, over all parts")
	cmd.Flags().IntVar(&config.StoredEvents, "events", 1, "how many events each gets; from 129 on, its new ids are looked for in the store's files")
	cmd.Flags().StringVar(&part, "part", "1/1", "this machine's part of them")
	_ = cmd.MarkFlagRequired("stored")
	return cmd
}

func benchMergeCommand(term *terminal) *cobra.Command {
	var out string
	var healed int64
	var lost, back int
	var records *recorder
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the results that the parts of a run wrote with --out",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			parts := make([]*bench.Result, len(files))
			for i, file := range files {
				data, err := os.ReadFile(file)
				if err != nil {
					return err
				}
				parts[i] = new(bench.Result)
				if err := json.Unmarshal(data, parts[i]); err != nil {
					return fmt.Errorf("%s is not a result of 'bench --out': %w", file, err)
				}
			}
			result, err := bench.Merge(parts)
			if err != nil {
				return err
			}
			if healed != 0 {
				after := result.RecoveryFrom(time.Unix(healed, 0))
				fmt.Fprintf(term.log, "After the heal: backlog_s=%.0f charged_s=%.0f slow_s=%.0f\n", after.Backlog.Seconds(), after.Charged.Seconds(), after.Slow.Seconds())
			}
			if cmd.Flags().Changed("lost") {
				err = reportOutage(term.log, result, lost, back)
			}
			return errors.Join(err, records.record(result.Summary()), report(term, result, out))
		},
	}
	cmd.Flags().IntVar(&lost, "lost", 0, "judge the loss of a zone at this second of the measured time")
	cmd.Flags().IntVar(&back, "back", 0, "and its return at this one")
	cmd.MarkFlagsRequiredTogether("lost", "back")
	cmd.Flags().Int64Var(&healed, "healed", 0, "also say how long the run took to recover from this time, in Unix seconds")
	cmd.Flags().StringVar(&out, "out", "", "also write the merged result to this file")
	records = newRecorder(cmd)
	return cmd
}

// benchLocalCommand is the yardstick behind 'make bench'. Versions are compared
// by it, so its standard phases and the keys of its last line must stay as they are.
func benchLocalCommand(conn *connection, term *terminal) *cobra.Command {
	var program, data, formName string
	var secure bool
	var records *recorder
	cmd := &cobra.Command{
		Use:   "local",
		Short: "Run the standard benchmark on a fresh cluster of three local nodes",
		Long: `Local starts three nodes, loads them first at 20,000 events a second with Zipf
keys and then to saturation with uniform keys, and removes them again.
Each other --form is harsher in one way: see bench/README.md.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			const nodes = 3
			form, err := bench.FormNamed(formName)
			if err != nil {
				return usageError{err}
			}
			cluster, ctx, err := bench.StartLocal(cmd.Context(), program, data, nodes, secure)
			if err != nil {
				return err
			}
			defer func() {
				if err != nil && ctx.Err() != nil {
					err = context.Cause(ctx)
				}
				err = errors.Join(err, cluster.Close())
			}()
			conn.urls = cluster.URLs
			conn.use(cluster.Credentials)
			founding, cancel := context.WithTimeout(ctx, time.Minute)
			defer cancel()
			if _, err := found(founding, conn, term.log, api.Init{Nodes: nodes, RetentionMs: form.Retention.Milliseconds()}); err != nil {
				return err
			}

			var results [2]*bench.Result
			for i, workload := range []bench.Workload{form.Open, form.Saturated} {
				fmt.Fprintf(term.log, "\n%s\n", describe(workload))
				results[i], err = bench.RunAlone(ctx, bench.Config{Workload: workload, URLs: cluster.URLs, Credentials: cluster.Credentials, Progress: term.log})
				if err != nil {
					return err
				}
			}
			err = term.print(map[string]*bench.Result{"open": results[0], "saturated": results[1]}, func(w io.Writer) {
				writeResult(w, results[0])
				writeResult(w, results[1])
				fmt.Fprintln(w, results[0].Figures("open_"), results[1].Figures("sat_"))
			})
			err = errors.Join(err, records.record(map[string]bench.Summary{"open": results[0].Summary(), "saturated": results[1].Summary()}))
			return errors.Join(err, verdict(results[0]), verdict(results[1]))
		},
	}
	cmd.Flags().StringVar(&program, "program", "bin/parcelwise", "the Parcelwise program")
	cmd.Flags().StringVar(&data, "data", "data", "where to keep the nodes' data meanwhile; the disk matters")
	cmd.Flags().BoolVar(&secure, "secure", false, "with TLS and a token, to see what they cost")
	cmd.Flags().StringVar(&formName, "form", bench.Standard, "one of "+bench.FormNames())
	records = newRecorder(cmd)
	return cmd
}

func parsePart(text string, config *bench.Config) error {
	part, parts, _ := strings.Cut(text, "/")
	config.Part, _ = strconv.Atoi(part)
	config.Parts, _ = strconv.Atoi(parts)
	if config.Part < 1 || config.Part > config.Parts {
		return fmt.Errorf("--part is %q; write 2/4 for the second of four", text)
	}
	return nil
}

func parseStart(text string, config *bench.Config) (err error) {
	if text == "" {
		return nil
	}
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		config.Start = time.Unix(seconds, 0)
		return nil
	}
	if config.Start, err = time.Parse(time.RFC3339, text); err != nil {
		return fmt.Errorf("--start is %q; write Unix seconds, such as $(($(date +%%s) + 30)), or RFC 3339", text)
	}
	return nil
}

func parseMix(weights map[string]int, config *bench.Config) error {
	if weights == nil {
		return nil
	}
	m := &config.Mix
	*m = bench.Mix{}
	fields := map[string]*int{"carrier": &m.Carrier, "fee": &m.Fee, "payment": &m.Payment, "deadline": &m.Deadline, "duplicate": &m.Duplicate, "read": &m.Read}
	for name, weight := range weights {
		if fields[name] == nil {
			return fmt.Errorf("--mix has no %q; it has carrier, fee, payment, deadline, duplicate and read", name)
		}
		*fields[name] = weight
	}
	return nil
}

// report prints a result, with its figures on the last line, and saves it to a
// file if one is named.
func report(term *terminal, result *bench.Result, file string) error {
	err := term.print(result, func(w io.Writer) {
		writeResult(w, result)
		fmt.Fprintln(w, result.Figures(""))
	})
	if file != "" {
		data, encodeErr := json.Marshal(result)
		err = errors.Join(err, encodeErr, os.WriteFile(file, append(data, '\n'), 0o644))
	}
	return errors.Join(err, verdict(result))
}

func verdict(result *bench.Result) error {
	if result.Wrong == 0 {
		return nil
	}
	return fmt.Errorf("%s failed, so the figures do not count:\n  %s", count(int(result.Wrong), "check"), strings.Join(result.Examples, "\n  "))
}

func describe(w bench.Workload) string {
	load := "Saturated"
	if w.Rate > 0 {
		load = fmt.Sprintf("At %d events/s", w.Rate)
	}
	return fmt.Sprintf("%s for %v: %s, %s, via %s", load, w.Duration, count(w.Keys, "key"), w.Distribution, w.Via)
}

// tally writes counts as key:count, in the order of the keys.
func tally(counts map[int]int64) string { return strings.TrimPrefix(fmt.Sprint(counts), "map") }

func writeResult(w io.Writer, r *bench.Result) {
	fmt.Fprintf(w, "\n%s\n", describe(r.Workload))
	if len(r.Covers) < r.Workload.Parts {
		fmt.Fprintf(w, "  This is part %d of %d; add them up with 'bench merge'.\n", r.Covers[0], r.Workload.Parts)
	}
	fmt.Fprintf(w, "  Rate:     %.0f events/s\n", r.Rate)
	if r.Counts.Unsent > 0 {
		fmt.Fprintf(w, "  Unsent:   %d events, because the cluster or this machine fell too far behind\n", r.Counts.Unsent)
	}
	if r.CPUPerEvent > 0 {
		fmt.Fprintf(w, "  CPU:      %.1f µs an event, over %s\n", r.CPUPerEvent, count(r.CPU.Nodes, "node"))
	} else if r.CPU != nil && r.CPU.Measured < r.CPU.Nodes {
		fmt.Fprintf(w, "  CPU:      unknown; only %d of %d nodes could be read at both ends\n", r.CPU.Measured, r.CPU.Nodes)
	}
	fmt.Fprintf(w, "  Checked:  %d events, %d duplicates, %d reads and %d actors' totals; %d wrong\n",
		r.Counts.AllEvents, r.Counts.Duplicates, r.Counts.Reads, r.ActorsChecked, r.Wrong)
	if a := r.Attempts; a != nil {
		fmt.Fprintf(w, "  Attempts: %v by status, where 0 is no answer; %d late; Retry-After %v\n", tally(a.ByStatus), a.Late, tally(a.RetryAfter))
	}
	row(w, "  (ms)", "P50", "P99", "P99.9", "LONGEST", "COUNT")
	for _, line := range []struct {
		name string
		*bench.Histogram
	}{{"send", r.Latency}, {"  before leaving", r.Departure}, {"read", r.ReadLatency}, {"fee to charge", r.FeeToCharge}, {"timer lateness", r.TimerLateness}} {
		if line.Count() > 0 {
			fmt.Fprintf(w, "  %s\t%.2f\t%.2f\t%.2f\t%.2f\t%d\n", line.name, line.Ms(50), line.Ms(99), line.Ms(99.9), line.Ms(100), line.Count())
		}
	}
	fmt.Fprintln(w)
}
