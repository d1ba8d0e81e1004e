// Scores a payment over gRPC, then streams more attempts on the same card. Usage: npm start -- HOST:PORT
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import path from "node:path";

import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

import type { ProtoGrpcType } from "./generated/velocity";
import type { RecordRequest } from "./generated/velocity/v1/RecordRequest";
import type { RecordResponse__Output } from "./generated/velocity/v1/RecordResponse";
import type { StreamResponse__Output } from "./generated/velocity/v1/StreamResponse";

const definition = loadSync(path.join(__dirname, "../../../api/velocity/v1/velocity.proto"), {
  longs: String, // a sum can be too large for a JavaScript number
  enums: String,
  defaults: true,
  oneofs: true,
});
const { VelocityService } = (grpc.loadPackageDefinition(definition) as unknown as ProtoGrpcType).velocity.v1;
const velocity = new VelocityService(process.argv[2] ?? "127.0.0.1:7400", grpc.credentials.createInsecure());

function attempt(card: string): RecordRequest {
  return { id: randomUUID(), type: "auth", fields: { card, amount: "1299" }, timeoutMs: 5000 };
}

function record(request: RecordRequest): Promise<RecordResponse__Output> {
  return new Promise((resolve, reject) => velocity.record(request, (error, reply) => (reply ? resolve(reply) : reject(error))));
}

// Returns a feature's value only if it can be trusted. A scorer needs a rule of its own for the other case.
function exact(reply: RecordResponse__Output, name: string): bigint | undefined {
  const feature = reply.features.find((f) => f.name === name);
  return feature?.status === "STATUS_OK" && feature.value !== undefined ? BigInt(feature.value) : undefined;
}

async function main(): Promise<void> {
  const card = `tok_${randomUUID()}`;
  const first = attempt(card);
  assert.equal(exact(await record(first), "card_auths_1h"), 1n);

  const stream = velocity.stream();
  for (let tag = 1; tag <= 9; tag++) {
    stream.write({ tag, record: attempt(card) });
  }
  stream.end();
  for await (const reply of stream as AsyncIterable<StreamResponse__Output>) {
    assert.equal(reply.record?.outcome, "OUTCOME_STORED");
  }

  const retry = await record(first); // the same id counts once
  assert.ok(retry.duplicate);
  assert.equal(exact(retry, "card_auths_1h"), 10n);
  console.log(`10 attempts, ${exact(retry, "card_spend_24h")} spent`);
}

main().finally(() => velocity.close());
