package grpcapi

import (
	"errors"

	pb "example.com/velocity/api/velocity/v1"
	"example.com/velocity/client"
)

func recordResponse(id string, r *client.Reply) *pb.RecordResponse {
	return &pb.RecordResponse{
		Id: id, Outcome: outcomeOf(r.Outcome), Duplicate: r.Duplicate, TimeMs: r.Time.UnixMilli(),
		AsOfMs: r.AsOf.UnixMilli(), Features: featureMessages(r.Features), Warnings: warningMessages(r.Warnings),
	}
}

func countsResponse(r *client.Reply) *pb.CountsResponse {
	return &pb.CountsResponse{
		AsOfMs: r.AsOf.UnixMilli(), Features: featureMessages(r.Features), Warnings: warningMessages(r.Warnings),
	}
}

func featureMessages(features []client.Feature) []*pb.Feature {
	messages := make([]*pb.Feature, len(features))
	storage := make([]struct { // one allocation for all of them
		message pb.Feature
		value   int64
	}, len(features))
	for i := range features {
		f, m := &features[i], &storage[i].message
		m.Name, m.Status, m.AgeMs, m.Reason = f.Name, statusOf(f.Status), f.Age.Milliseconds(), string(f.Reason)
		m.Progress = uint32(f.Progress)
		if f.Status != client.Unavailable && !f.Empty {
			storage[i].value = f.Value
			m.Value = &storage[i].value
		}
		messages[i] = m
	}
	return messages
}

func warningMessages(warnings []client.Warning) (messages []*pb.Warning) {
	for _, w := range warnings {
		messages = append(messages, &pb.Warning{Field: w.Field, Message: w.Message})
	}
	return messages
}

func errorMessage(err error) *pb.Error {
	message := &pb.Error{Message: err.Error()}
	if mistake, ok := errors.AsType[*client.Error](err); ok {
		message.Code, message.Field = string(mistake.Code), mistake.Field
	}
	return message
}

func outcomeOf(o client.Outcome) pb.Outcome {
	switch o {
	case client.Stored:
		return pb.Outcome_OUTCOME_STORED
	case client.Refused:
		return pb.Outcome_OUTCOME_REFUSED
	default:
		return pb.Outcome_OUTCOME_UNKNOWN
	}
}

func statusOf(s client.Status) pb.Status {
	switch s {
	case client.OK:
		return pb.Status_STATUS_OK
	case client.Stale:
		return pb.Status_STATUS_STALE
	default:
		return pb.Status_STATUS_UNAVAILABLE
	}
}
