package cover

import (
	"encoding/binary"

	"example.com/velocity/internal/model/codec"
	"example.com/velocity/internal/transport/wire"
)

// The first byte of a message between trackers. Their owners have the kinds from FirstOtherKind on.
const (
	// A notice is its stream (8), its number in that, the sender's voice, a log index, and frames: each 1 for a write, and an id.
	// The sender has counted the log up to the index. The first of a stream lists its frames in no order.
	NoticeKind byte = iota + 1
	// A query names the latest stream (8) that its sender has heard of, and says whether it follows that.
	// The reply is a start if it has lost the current stream or there is none, and otherwise an empty notice.
	QueryKind
	FirstOtherKind
)

type listed struct {
	id    wire.FrameID
	write bool
}

func appendListed(dst []byte, id wire.FrameID, write bool) []byte {
	return id.Append(codec.AppendBool(dst, write))
}

type notice struct {
	stream, number uint64
	voice          wire.Voice
	logged         uint64
}

func (n *notice) append(dst, frames []byte) []byte {
	dst = binary.AppendUvarint(binary.LittleEndian.AppendUint64(append(dst, NoticeKind), n.stream), n.number)
	return append(binary.AppendUvarint(n.voice.Append(dst), n.logged), frames...)
}

func readNotice(in *codec.Reader) notice {
	return notice{in.Uint64(), in.Uvarint(), wire.ReadVoice(in), in.Uvarint()}
}

func appendQuery(dst []byte, stream uint64, follows bool) []byte {
	return codec.AppendBool(binary.LittleEndian.AppendUint64(append(dst, QueryKind), stream), follows)
}
