package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node/program"
)

// terminal is a command's standard streams. Results go to out, and progress and questions to log.
type terminal struct {
	in       io.Reader
	out, log io.Writer
	json     bool
}

// print writes a command's result, for people or with --json.
func (t *terminal) print(document any, human func(w io.Writer)) error {
	return program.Print(t.out, t.json, document, human)
}

// askFor has the operator type a plan's code.
func (t *terminal) askFor(ctx context.Context, code string) error {
	fmt.Fprintf(t.log, "\nTo go ahead, type %s: ", code)
	if t.readLine(ctx) != code {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

// readLine is empty if the input ends, or the user interrupts.
func (t *terminal) readLine(ctx context.Context) string {
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(t.in).ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		return line
	case <-ctx.Done():
		return ""
	}
}

// readInput reads a body from standard input. That read cannot be interrupted, so it is left behind when ctx ends.
func (t *terminal) readInput(ctx context.Context) ([]byte, error) {
	var body []byte
	done := make(chan error, 1)
	go func() {
		var err error
		body, err = io.ReadAll(io.LimitReader(t.in, api.MaxBodyBytes+1))
		done <- err
	}()
	select {
	case err := <-done:
		return body, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func row(w io.Writer, cells ...any) { program.Row(w, cells...) }

func count(n int, noun string) string { return program.Count(n, noun) }
