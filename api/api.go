// Package api holds the descriptions of Velocity's interfaces: OpenAPI for HTTP, and Protocol Buffers for gRPC.
package api

import _ "embed"

//go:generate go run github.com/bufbuild/buf/cmd/buf@v1.75.0 generate

// OpenAPI is openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPI []byte
