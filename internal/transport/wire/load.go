package wire

// A Load is what a node tells a relay of all the calls that it coordinates. It is the one byte of a LoadMessage.
type Load uint8

// The loads. A link begins with the first.
const (
	SteadyGateway  Load = iota // callers should stay where they are
	RoomyGateway               // they may gather on fewer nodes
	CrowdedGateway             // they should spread over the usual gateways
	FullGateway                // and over more nodes than those
)
