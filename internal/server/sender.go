package server

import (
	"context"

	"example.com/velocity/internal/model/cluster"
	"example.com/velocity/internal/node"
)

// mostParcels bounds the parcels that wait to be sent. It is many ticks' worth in the largest cluster. Sending never blocks,
// so parcels pile up only when the process lacks CPU time.
const mostParcels = 8 << 10

// A sender encodes and writes what the loop has for peers, in order, on a goroutine.
type sender chan addressedParcel

type addressedParcel struct {
	to cluster.NodeID
	node.Parcel
}

func startSender(ctx context.Context, send func(to cluster.NodeID, frame []byte)) sender {
	parcels := make(sender, mostParcels)
	go func() {
		var scratch []byte
		for {
			select {
			case p := <-parcels:
				scratch = p.Encode(scratch, func(frame []byte) { send(p.to, frame) })
				p.Release()
			case <-ctx.Done():
				return
			}
		}
	}()
	return parcels
}

// add drops the parcel if too many wait.
func (s sender) add(to cluster.NodeID, parcel node.Parcel) {
	select {
	case s <- addressedParcel{to, parcel}:
	default:
	}
}
