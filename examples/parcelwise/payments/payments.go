// Package payments is Parcelwise's connection to its payment provider: what stands
// behind [freight.Payments] on a real node.
package payments

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
)

// concurrency is how many requests each node has open at the provider.
const concurrency = 128

// Provider debits customers through the HTTP API at url. With no url, debits
// wait until the nodes are restarted with one.
func Provider(url string, transport http.RoundTripper) actor.Provider {
	return Paced(url, transport, 0)
}

// Paced is [Provider] for an API that takes only so many requests a second.
func Paced(url string, transport http.RoundTripper, perSecond int) actor.Provider {
	client := &http.Client{
		Transport: transport,
		// Go would follow most redirects with a GET, whose 200 would pass for payment.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	return freight.Payments.Provide(func(ctx context.Context, key string, d freight.Debit) (freight.DebitReceipt, error) {
		if url == "" {
			return freight.DebitReceipt{}, fmt.Errorf("there is no payment provider: start the nodes with --payments-url: %w", actor.ErrNotSent)
		}
		return debit(ctx, client, strings.TrimSuffix(url, "/")+"/charges", key, d)
	}, actor.Limits{Concurrency: concurrency, PerSecond: perSecond})
}

func debit(ctx context.Context, client *http.Client, url, key string, d freight.Debit) (none freight.DebitReceipt, _ error) {
	body, err := json.Marshal(d)
	if err != nil {
		return none, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return none, withoutURL(err)
	}
	// HTTP/1 pairs answers with requests by their order alone. On a connection that
	// is used again, one answer too many would settle the next customer's debit.
	request.Close = true
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", key)
	response, err := client.Do(request)
	if err != nil {
		return none, withoutURL(err)
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode/100 == 2:
		return receiptOf(response)
	case response.StatusCode == http.StatusPaymentRequired:
		return none, &actor.Refusal{Reason: "the payment was declined"}
	}
	err = fmt.Errorf("the payment provider answered %s", response.Status)
	if seconds, bad := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); bad == nil {
		err = actor.RetryAfter(time.Duration(seconds)*time.Second, err)
	}
	return none, err
}

// receiptOf reads the amount from a success whose body is JSON and has "cents". The status alone says that it was paid.
func receiptOf(response *http.Response) (freight.DebitReceipt, error) {
	var receipt freight.DebitReceipt
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json") {
		return receipt, nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
	if err != nil {
		return receipt, fmt.Errorf("cannot read the payment provider's receipt: %w", err)
	} else if json.Unmarshal(body, &receipt) != nil || receipt.Cents < 0 {
		return freight.DebitReceipt{}, nil
	}
	return receipt, nil
}

// withoutURL makes an error of package http fit for the log. It quotes the URL, which may hold the provider's key.
func withoutURL(err error) error {
	if quoting, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("cannot post to the payment provider: %w", quoting.Err)
	}
	return err
}
