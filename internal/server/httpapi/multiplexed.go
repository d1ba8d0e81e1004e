package httpapi

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"example.com/velocity/internal/server/account"
	"example.com/velocity/internal/server/h2"
)

// A multiplexed is a plain request of HTTP/2, which its connection's thread serves.
type multiplexed struct {
	stream      h2.Stream
	account     *account.Account
	route       route
	parameters  parameters
	exchange    *exchange
	place, held account.Hold

	taken, closed bool
}

// OpenPlain accepts a request of HTTP/2 if it is plain and allowed, and then ends place once it is done.
// Here a plain request needn't state its length, unless it is a batch.
func OpenPlain(conn *h2.Conn, head *h2.Head, caller Caller, place account.Hold) (accepted bool) {
	path, query, _ := strings.Cut(head.Path, "?")
	route := routeOf(path)
	if head.Method != http.MethodPost || route == noRoute || head.ContentLength > maxPlainBody || head.ContentLength < 0 && route == batchRoute ||
		slices.ContainsFunc(head.Fields, func(f h2.Field) bool { return isSpecial(f.Name, f.Value) }) || !httpguts.ValidHostHeader(head.Authority) {
		return false
	}
	parameters, err := parseParameters(query)
	if err == nil {
		parameters.stampAge, err = parseStampAge(head.Get("stamp-age-ms"))
	}
	parameters.repeated = head.Get(account.RepeatedHeader) != ""
	payer := caller.Admit(head.Authority, head.Get("authorization"), route != countsRoute)
	if err != nil || payer == nil || mayNeedParts(payer, route, head.ContentLength) {
		return false
	}
	m := &multiplexed{account: payer, route: route, parameters: parameters, place: place}
	conn.Accept(&m.stream, m)
	m.stream.ResetAfter(account.ReadTimeout)
	return true
}

// Refuse answers the request of HTTP/2 that is being opened, in the form of every other error.
func Refuse(conn *h2.Conn, status int, code, message string) {
	body := append(appendError(nil, code, "", message), '\n')
	headers := replyHeaders(status, body)
	conn.Refuse(headers[:], body)
}

func replyHeaders(status int, body []byte) [4]h2.Field {
	return [...]h2.Field{
		{Name: ":status", Value: strconv.Itoa(status)}, {Name: "content-type", Value: "application/json"},
		{Name: "date", Value: date()}, {Name: "content-length", Value: strconv.Itoa(len(body))},
	}
}

func (m *multiplexed) Receive(body []byte, ended bool) (used int) {
	if !m.taken && !ended && int64(len(body)) <= m.route.maxBody() {
		return 0
	}
	if !m.taken {
		m.taken, m.exchange = true, newExchange()
		m.stream.ResetAfter(account.ReplyTimeout)
		conn := m.stream.Conn()
		m.parameters.waited = conn.Waited()
		m.exchange.startWithCopy(m.account, m.route, m.parameters, body, func() { conn.Post(m.reply) })
	}
	return len(body)
}

func (m *multiplexed) reply() {
	scratch := newScratch()
	defer scratch.release()
	if m.route == countsRoute {
		m.stream.Conn().Hurry()
	}
	var status int
	scratch.body, status, m.held = m.exchange.finish(scratch.body[:0])
	m.exchange = nil
	headers := replyHeaders(status, scratch.body)
	m.stream.WriteHeaders(headers[:])
	m.stream.End(scratch.body, nil)
	m.releaseIfDone()
}

func (m *multiplexed) Closed() {
	m.closed = true
	m.releaseIfDone()
}

func (m *multiplexed) releaseIfDone() {
	if m.closed && m.exchange == nil {
		m.place.End()
		m.held.End()
	}
}
