package node

import (
	"bytes"
	"encoding/json"
	"fmt"

	"example.com/velocity/internal/model/feature"
)

// definitions are the latest that a replica has asked for. Replicas share them, so requests find them in the CPU's cache.
type definitions struct {
	document []byte
	set      *feature.Set
}

func (n shardHost) Definitions(document []byte) (*feature.Set, error) {
	if document == nil {
		return nil, nil
	}
	known := n.definitions.Load()
	if known != nil && bytes.Equal(known.document, document) {
		return known.set, nil
	}
	set := new(feature.Set)
	if err := json.Unmarshal(document, set); err != nil {
		return nil, fmt.Errorf("a shard's feature definitions: %w", err)
	}
	if (known == nil || set.Version > known.set.Version) && !n.definitions.CompareAndSwap(known, &definitions{document, set}) {
		return n.Definitions(document)
	}
	return set, nil
}
