package cluster

import (
	"fmt"
	"net"
	"net/http"
	"slices"
)

// servePayments runs the payment provider where every node can reach it, whatever
// is cut, and tells the nodes where that is.
func (c *Cluster) servePayments() error {
	listen, reach := "127.0.0.1:0", "127.0.0.1"
	if c.hub != nil {
		listen, reach = ":0", "10.0.1.1" // the hub's end of the first node's wire
	}
	return c.hub.do(func() error {
		l, err := net.Listen("tcp4", listen)
		if err != nil {
			return err
		}
		c.payments = &http.Server{Handler: c.config.Payments}
		go func() { _ = c.payments.Serve(l) }() // until Close
		url := fmt.Sprintf("http://%s:%d", reach, l.Addr().(*net.TCPAddr).Port)
		if c.config.Worker != "" {
			c.config.Env = append(slices.Clip(c.config.Env), "PAYMENTS_URL="+url)
		} else {
			c.config.Args = append(slices.Clip(c.config.Args), "--payments-url", url)
		}
		return nil
	})
}
