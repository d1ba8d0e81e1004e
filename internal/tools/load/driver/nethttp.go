package driver

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
)

// dialPatience bounds a dial, and then its handshake. In net/http they go on after the request that began them has ended.
const dialPatience = 10 * time.Second

// netHTTPDriver calls as an ordinary program does, with net/http's client and a goroutine for each request.
// That client closes the connection of a request that misses its deadline, and dials for each that finds none idle.
type netHTTPDriver struct {
	client        http.Client
	options       Options
	addrs         []string
	scheme, query string
	names         names
}

func newNetHTTPDriver(o Options, addrs []string, names names) Driver {
	d := &netHTTPDriver{options: o, addrs: addrs, scheme: "http://", query: httpQuery(&o), names: names}
	if o.TLS != nil {
		d.scheme = "https://"
	}
	d.client.Transport = &http.Transport{ // one that has its own dialer speaks only HTTP/1.1
		DialContext: (&net.Dialer{Timeout: dialPatience}).DialContext, TLSClientConfig: o.TLS, TLSHandshakeTimeout: dialPatience,
		MaxConnsPerHost: o.Connections, MaxIdleConnsPerHost: mostCarriers,
	}
	return d
}

func (d *netHTTPDriver) Bind(x *Exchange) func() {
	decoder := &replyDecoder{names: d.names}
	await := func() {
		if err := d.exchange(x, decoder); err != nil {
			x.fail(err)
		} else {
			x.Done()
		}
	}
	return func() { go await() }
}

func (d *netHTTPDriver) Close() { d.client.CloseIdleConnections() }

// exchange asks one node, once. It waits for half as long again as the timeout, so that the node can report a timeout itself.
func (d *netHTTPDriver) exchange(x *Exchange, decoder *replyDecoder) error {
	ctx, cancel := context.WithTimeout(context.Background(), d.options.Timeout*3/2)
	defer cancel()
	batch := []*Exchange{x}
	path, body := appendBody(nil, batch) // a new one, since the client may still be reading it after the deadline
	url := d.scheme + d.addrs[rand.IntN(len(d.addrs))] + path + d.query
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if d.options.Token != "" {
		request.Header.Set("Authorization", "Bearer "+d.options.Token)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err != nil {
		return err
	}
	return decoder.decode(response.StatusCode, reply, batch)
}
