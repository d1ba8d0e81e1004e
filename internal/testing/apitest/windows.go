package apitest

import (
	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
	"example.com/velocity/internal/model/feature"
)

// WindowMessages returns chosen windows as a gRPC caller sends them.
func WindowMessages(windows []client.Window) (messages []*pb.Window) {
	for _, w := range windows {
		m := &pb.Window{Name: w.Name, Feature: w.Feature}
		switch w.From.Kind {
		case feature.AtTime:
			m.From = &pb.Window_FromMs{FromMs: w.From.Millis}
		case feature.BeforeAsOf:
			m.From = &pb.Window_FromAgoMs{FromAgoMs: w.From.Millis}
		}
		switch w.To.Kind {
		case feature.AtTime:
			m.To = &pb.Window_ToMs{ToMs: w.To.Millis}
		case feature.BeforeAsOf:
			m.To = &pb.Window_ToAgoMs{ToAgoMs: w.To.Millis}
		}
		messages = append(messages, m)
	}
	return messages
}
