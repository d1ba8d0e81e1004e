package httpapi

import (
	"net/http"

	"example.com/velocity/client"
)

// The limits of a batch.
const (
	maxBatchEvents = 1000
	maxBatchBody   = 1 << 20
)

// recordBatch sends all the events at once. Each is stored, or turned down, on its own.
func (x *exchange) recordBatch(cluster *client.Client) (status int, err error) {
	bodies, err := x.decoder.Batch(x.body.Bytes(), maxBatchEvents)
	if err != nil {
		return 0, err
	}
	items, mistakes := make([]*exchange, len(bodies)), make([]error, len(bodies))
	for i, body := range bodies {
		items[i] = newExchange()
		items[i].call.Strict, items[i].call.Timeout = x.call.Strict, x.call.Timeout
		mistakes[i] = items[i].startRecord(cluster, body)
	}
	x.reply, status = append(x.reply, `{"results":[`...), http.StatusOK
	for i, item := range items {
		var itemStatus int
		if mistakes[i] != nil {
			x.reply, itemStatus = appendMistake(appendComma(x.reply), mistakes[i])
		} else {
			x.reply, itemStatus = item.finishRecord(appendComma(x.reply))
		}
		if itemStatus != http.StatusOK {
			status = http.StatusMultiStatus
		}
		item.release()
	}
	x.reply = append(x.reply, "]}"...)
	return status, nil
}
