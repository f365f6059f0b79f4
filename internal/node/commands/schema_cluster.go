package commands

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node/program"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// askTimeout is for one request. A census asks every shard.
const askTimeout = 30 * time.Second

// schemaCluster is the cluster that "schema check" asks.
type schemaCluster struct {
	url, caFile, tokenFile string
	http                   *http.Client
}

func (c *schemaCluster) connect() error {
	credentials, err := program.Credentials(c.caFile, c.tokenFile)
	if err != nil {
		return err
	}
	c.http = credentials.Client(&http.Transport{Proxy: http.ProxyFromEnvironment})
	c.http.Timeout = 2 * askTimeout
	c.url, err = credentials.BaseURL(c.url)
	return err
}

func (c *schemaCluster) get(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.url+path, nil)
	if err != nil {
		return nil, err
	}
	api.AskFresh(request)
	request.Header.Set(api.HeaderTimeout, fmt.Sprint(askTimeout.Milliseconds()))
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if problem := api.DecodeError(body); response.StatusCode != http.StatusOK && problem != nil {
		return nil, fmt.Errorf("%s could not say: %w", c.url, problem)
	} else if response.StatusCode != http.StatusOK || api.Crossed(request, response) || !json.Valid(body) {
		return nil, errors.Join(err, fmt.Errorf("%s answered %q, and not as a Keelhaul node would", c.url, response.Status))
	}
	return body, err
}

func (c *schemaCluster) census(ctx context.Context, refs [][]byte) (counted api.Values, err error) {
	var names []string
	for _, ref := range refs {
		names = append(names, hex.EncodeToString(ref))
	}
	body, err := c.get(ctx, "/v1/values?schemas="+strings.Join(names, ","))
	if err == nil {
		err = json.Unmarshal(body, &counted)
	}
	return counted, err
}

func (c *schemaCluster) check(ctx context.Context, w io.Writer, release gate.Release) error {
	if err := c.connect(); err != nil {
		return err
	}
	text, err := c.get(ctx, "/v1/schemas")
	if err != nil {
		return err
	}
	record, err := gate.Parse(string(text))
	if err != nil {
		return err
	}
	verdict := record.Judge(release)
	writeWarnings(w, verdict)
	if err := verdict.Err("keelhaul schema forget"); err != nil {
		return err
	}
	writeRollback(w, record, release)
	survey, err := record.Survey(ctx, release, c.census)
	if err != nil {
		return fmt.Errorf("the cluster would admit this binary, but its values could not be counted: %w", err)
	}
	waiting := slices.Concat(survey.Unreadable, survey.Unserved)
	for _, u := range waiting {
		fmt.Fprintln(w, "Would wait:", u)
	}
	switch {
	case len(waiting) > 0:
		return errors.New("it is not safe to run this binary: the cluster would admit it, but it cannot read those values. " +
			"Nothing would be lost, and their actors would wait for a release that can")
	case !survey.Complete:
		return errors.New("it may not be safe to run this binary: it read every value of a sample, but there are more that may not fit")
	case len(verdict.Warnings) > 0 || slices.ContainsFunc(record.Schemas, func(e gate.Entry) bool { return values.HasWords(e.Schema) }):
		fmt.Fprintln(w, "It is safe to run this binary as things stand: no stored value would wait. While another release runs, that may yet store one.")
	default:
		fmt.Fprintln(w, "It is safe to run this binary: it reads all that any recorded release can have stored.")
	}
	return nil
}
