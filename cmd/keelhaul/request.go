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
	"github.com/keelhaul/keelhaul/internal/limits"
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
	api.AskFresh(req)
	resp, err := c.http.Do(req)
	if err != nil {
		return noAnswer(base, err)
	}
	defer resp.Body.Close()
	err = readAnswer(base, req, resp, out)
	if errors.Is(err, errUnreachable) {
		c.http.CloseIdleConnections() // the true answer may still be on its way
	}
	return err
}

// readAnswer takes whatever is not surely a node's answer to this request for no answer.
func readAnswer(base string, req *http.Request, resp *http.Response, out any) error {
	if api.Crossed(req, resp) {
		return fmt.Errorf("%w from %s: it gave the answer to another request, as a cache or a faulty proxy does", errUnreachable, base)
	}
	answer, err := io.ReadAll(io.LimitReader(resp.Body, limits.Response))
	if err != nil {
		return noAnswer(base, err)
	}
	if resp.StatusCode != http.StatusOK {
		if problem := api.DecodeError(answer); problem != nil && problem.Genuine(resp.StatusCode) {
			return problem
		}
		err := fmt.Errorf("%s answered %q, and not as Keelhaul would; --url takes a node's --http address, with https:// if it has keys", base, resp.Status)
		if req.Method == http.MethodGet && resp.StatusCode/100 == 4 {
			return err // nothing is in doubt, and it is most likely the wrong address
		}
		return fmt.Errorf("%w: %w", errUnreachable, err)
	}
	if out == nil {
		return nil
	}
	err = api.DecodeAnswer(answer, out)
	if turn, ok := out.(*api.Unparked); ok && err == nil && turn.Position == 0 && resp.Header.Get(api.HeaderCluster) == "" {
		err = errors.New("it names no cluster") // this document may be empty, so its form proves nothing
	}
	if err != nil {
		return fmt.Errorf("%w: %s answered 200, and not as Keelhaul would: %w", errUnreachable, base, err)
	}
	return nil
}
