/** A client of Velocity for scorers. A call returns by its deadline, with whatever isn't ready flagged. */

export { Client, type CallOptions, type ClientOptions } from "./client.js";
export type { Event, Fields, Query, Window } from "./messages.js";
export { MistakeError, Reply, type Feature, type FieldWarning, type Outcome, type WindowValue } from "./reply.js";
