package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/ops/bench"
)

func benchCheckCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE",
		Short: "Check that the cluster still has all that a run wrote to its --ledger",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer file.Close()
			config := bench.Config{Workload: bench.Default(), URLs: conn.urls, Credentials: conn.credentials, Progress: term.log}
			result, err := bench.Recheck(cmd.Context(), config, bufio.NewReader(file))
			if err != nil {
				return err
			}
			err = term.print(map[string]int64{"actors_checked": result.ActorsChecked, "wrong": result.Wrong}, func(w io.Writer) {
				fmt.Fprintf(w, "actors_checked=%d wrong=%d\n", result.ActorsChecked, result.Wrong)
			})
			return errors.Join(err, verdict(result))
		},
	}
}

func reportOutage(log io.Writer, result *bench.Result, lost, back int) error {
	outage, err := result.Outage(lost, back)
	if err != nil {
		return usageError{err}
	}
	fmt.Fprintln(log, outage)
	if !outage.Met() {
		return errors.New("the run missed the targets for the loss of a zone")
	}
	return nil
}
