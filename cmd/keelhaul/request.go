package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/api"
)

// call makes one request of the first --url node that answers. It sends in as
// JSON unless that is nil, and decodes the answer into out unless that is nil.
// A refusal is an *api.Error. Each node has --timeout to answer, unless ctx has
// a deadline of its own.
func (c *cli) call(ctx context.Context, method, path string, in, out any) error {
	var body []byte
	var err error
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	for _, base := range c.urls {
		if err = c.callNode(ctx, method, base, path, body, out); !errors.Is(err, errUnreachable) {
			break
		}
	}
	return err
}

func (c *cli) callNode(ctx context.Context, method, base, path string, body []byte, out any) error {
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.timeout)
		defer cancel()
	}
	req, err := http.NewRequestWithContext(ctx, method, base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return noAnswer(base, err)
	}
	defer resp.Body.Close()

	if resp.StatusCode/100 != 2 {
		answer, _ := io.ReadAll(io.LimitReader(resp.Body, api.MaxBodyBytes)) // half of one does not decode
		if problem := api.DecodeError(answer); problem != nil {
			return problem
		}
		return fmt.Errorf("%s answered %q, and not as Keelhaul would; --url takes a node's --http address, with https:// if it has keys", base, resp.Status)
	}
	if out == nil {
		return nil
	}
	if err := json.NewDecoder(resp.Body).Decode(out); err != nil {
		return fmt.Errorf("reading the answer of %s: %w", base, err)
	}
	return nil
}
