package event

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/dchest/siphash"
)

// HashSize is the encoded size of a Hash.
const HashSize = 12

// A Hash is 96 bits that stand for an identifier, an event id or a key.
type Hash struct {
	Hi uint64
	Lo uint32
}

// ReadHash decodes the first HashSize bytes of b.
func ReadHash(b []byte) Hash {
	return Hash{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:])}
}

// ParseHash is the inverse of Hash.String.
func ParseHash(text string) (Hash, error) {
	b, err := hex.DecodeString(text)
	if err != nil || len(b) != HashSize {
		return Hash{}, fmt.Errorf("a hash is %d hexadecimal digits", 2*HashSize)
	}
	return ReadHash(b), nil
}

// Append encodes h so that byte order equals numeric order.
func (h Hash) Append(dst []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(dst, h.Hi), h.Lo)
}

// Less orders hashes as their text sorts.
func (h Hash) Less(other Hash) bool { return h.Hi < other.Hi || h.Hi == other.Hi && h.Lo < other.Lo }

// Compare is Less for sorting.
func (h Hash) Compare(other Hash) int {
	if h.Hi != other.Hi {
		return cmp.Compare(h.Hi, other.Hi)
	}
	return cmp.Compare(h.Lo, other.Lo)
}

func (h Hash) String() string { return hex.EncodeToString(h.Append(nil)) }

// Combine derives a hash from two that are already uniform. Their order matters.
func (h Hash) Combine(next Hash) Hash {
	hi := scramble(h.Hi ^ scramble(uint64(h.Lo)+lowOffset))
	lo := h.Lo ^ uint32(scramble(hi)>>32)
	return Hash{hi, lo}.Plus(next)
}

// Plus is the last step of Combine, so h.Combine(next) is h.Combine(Hash{}).Plus(next).
func (h Hash) Plus(next Hash) Hash { return Hash{h.Hi + next.Hi, h.Lo + next.Lo} }

// Minus undoes Plus.
func (h Hash) Minus(other Hash) Hash { return Hash{h.Hi - other.Hi, h.Lo - other.Lo} }

// Uncombine returns the hash h for which h.Combine(next) is combined.
func Uncombine(combined, next Hash) Hash {
	mixed := combined.Minus(next)
	lo := mixed.Lo ^ uint32(scramble(mixed.Hi)>>32)
	return Hash{unscramble(mixed.Hi) ^ scramble(uint64(lo)+lowOffset), lo}
}

// lowOffset keeps Combine from mapping zero to itself.
const lowOffset = 0x9e3779b97f4a7c15

// scramble is a bijection on 64 bits in which every input bit affects every output bit.
func scramble(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// unscramble is the inverse of scramble. Its factors are the inverses of that one's, modulo 2⁶⁴.
func unscramble(x uint64) uint64 {
	x = (x ^ x>>31 ^ x>>62) * 0x319642b2d24d8ec3
	x = (x ^ x>>27 ^ x>>54) * 0x96de1b173f119089
	return x ^ x>>30 ^ x>>60
}

type sipKey [2]uint64

func (k sipKey) hash(b []byte) Hash { return sipResult(siphash.Hash128(k[0], k[1], b)) }

func sipResult(first, second uint64) Hash { return Hash{first, uint32(second)} }

// A Hasher turns identifiers and event ids into hashes under a cluster's secret.
type Hasher struct {
	identifiers, ids sipKey
	marker           Marker
	fingerprint      string
}

// NewHasher derives a separate SipHash key for each use from secret.
func NewHasher(secret []byte) *Hasher {
	derive := func(use string) []byte {
		sum := sha256.Sum256(append([]byte("velocity/1/"+use+"/"), secret...))
		return sum[:]
	}
	key := func(use string) sipKey {
		b := derive(use)
		return sipKey{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint64(b[8:])}
	}
	return &Hasher{key("identifier"), key("id"), Marker{key("tombstone")}, hex.EncodeToString(derive("fingerprint")[:8])}
}

// Identifier hashes a field's value, which must be in canonical form.
func (h *Hasher) Identifier(value []byte) Hash { return h.identifiers.hash(value) }

// ID hashes an event id.
func (h *Hasher) ID(id []byte) Hash {
	if spelled, isCarried := HashInCarriedID(id); isCarried {
		return spelled
	}
	return h.ids.hash(id)
}

// Marker returns what makes tombstones under the secret.
func (h *Hasher) Marker() Marker { return h.marker }

// Fingerprint names the secret without revealing it.
func (h *Hasher) Fingerprint() string { return h.fingerprint }
