package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
)

// throughProxy makes connections go through $HTTPS_PROXY, unless $NO_PROXY has their address.
// http.Transport's own Proxy would take the handshake away from the dialer, which follows rotations of the authority.
func throughProxy(dial func(context.Context, string) (net.Conn, error)) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
		if err != nil || proxy != nil && proxy.Scheme != "http" {
			return nil, errors.New("$HTTPS_PROXY must be like http://HOST:PORT, or $NO_PROXY have the nodes")
		} else if proxy == nil {
			return dial(ctx, address)
		}
		conn, err := dial(ctx, net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), "80")))
		if err != nil {
			return nil, fmt.Errorf("$HTTPS_PROXY: %w", err)
		}
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		if err := tunnel(conn, proxy.User, address); !stop() || err != nil {
			conn.Close()
			return nil, fmt.Errorf("$HTTPS_PROXY gives no connection to %s: %w", address, cmp.Or(ctx.Err(), err))
		}
		return conn, nil
	}
}

func tunnel(proxy net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Host: address}, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(proxy); err != nil {
		return err
	}
	// The reader cannot take any of the node's bytes, since in TLS the client speaks first.
	response, err := http.ReadResponse(bufio.NewReader(proxy), request)
	if err == nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("it answered %d", response.StatusCode)
	}
	return err
}
