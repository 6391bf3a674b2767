package server

// The import replaces gRPC's protobuf codec with a faster one.
import _ "github.com/kobalt-orbital/umbra/internal/server/codec"
