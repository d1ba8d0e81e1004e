package account

import "example.com/velocity/client"

// RepeatedHeader says, with any value, that a balancer may have given the request to another node first. A balancer can't mark
// only its second tries, so it marks all. The name is in lower case, as HTTP/2 has it.
const RepeatedHeader = "may-be-repeated"

// OutcomeOfAll returns an outcome that is true of all the sends of a request. This node's refusal says nothing of another's send.
func OutcomeOfAll(own client.Outcome, repeated bool) client.Outcome {
	if repeated && own == client.Refused {
		return client.Unknown
	}
	return own
}
