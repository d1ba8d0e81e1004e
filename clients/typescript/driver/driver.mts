/** Calls the installed library for the shared cases. clients/driver_test.go describes the commands. */

import dns from "node:dns/promises";
import { once } from "node:events";
import net from "node:net";
import { createInterface } from "node:readline";
import { Client, MistakeError, type Feature, type Reply } from "velocity-client";

type Arguments = Record<string, string | undefined>;

const trueNow = Date.now.bind(Date);
let client: Client | undefined;
let bareSocket: net.Socket | undefined;
const hosts = new Map<string | undefined, string | undefined>();
let silentLookups = 0;

const trueLookup = dns.lookup;
dns.lookup = ((host: string) => {
  const records = hosts.get(host);
  if (records === "silent") {
    return new Promise(() => silentLookups++);
  }
  return records ? Promise.resolve(records.split(",").map((address) => ({ address, family: 4 }))) : trueLookup(host, { all: true });
}) as typeof dns.lookup;

function parse(word: string): [string, string] {
  const text = word.replace(/\\u(\w{4})/g, (_, digits: string) => String.fromCharCode(parseInt(digits, 16)));
  const at = text.indexOf("=");
  return [text.slice(0, at), text.slice(at + 1)];
}

function fieldsOf(args: Arguments): Record<string, string | bigint | boolean> {
  const fields: Record<string, string | bigint | boolean> = {};
  for (const [key, text = ""] of Object.entries(args)) {
    const [kind, name] = key.split(".");
    if (name) {
      fields[name] = kind === "int" ? BigInt(text) : kind === "bool" ? text === "true" : text;
    }
  }
  return fields;
}

function showFeature(feature: Feature): string {
  switch (feature.status) {
    case "ok":
      return `ok:${feature.value}`;
    case "empty":
      return "empty";
    case "stale":
      return `stale:${feature.staleValue ?? "empty"}:${feature.ageMs}:${feature.reason}`;
    case "unavailable":
      return `unavailable:${feature.reason}`;
  }
}

function show(reply: Reply, names: string[]): string {
  const [name = ""] = names;
  const first = reply.feature(name);
  const json = JSON.parse(JSON.stringify(reply)) as { features: Record<string, { value?: string }> };
  return [
    `age=${"ageMs" in first ? first.ageMs : "none"} json=${json.features[name]?.value ?? "none"}`,
    `outcome=${reply.outcome ?? "none"} sends=${reply.sends} duplicate=${reply.duplicate}`,
    `time=${reply.time?.getTime() ?? "none"} warnings=${reply.warnings.map((warning) => warning.field).join()}`,
    `window=${showFeature(reply.window("w"))} from=${reply.windows.get("w")?.from?.getTime() ?? "none"}`,
    `since=${[...reply.since].map(([name, start]) => `${name}:${start.getTime()}`).join()}`,
    ...names.map((name) => `${name}=${showFeature(reply.feature(name))}`),
  ].join(" ");
}

async function call(verb: string, args: Arguments): Promise<string> {
  const windows = args.window ? { w: { feature: args.window, from: new Date(Number(args.from)), to: args.to && `${args.to}s` } } : undefined;
  const query = { fields: fieldsOf(args), features: args.features?.split(","), windows };
  const time = args.time ? new Date(Number(args.time)) : undefined;
  const event = { ...query, id: args.id ?? "", type: args.type ?? "auth", time, strict: "strict" in args };
  const options = { timeoutMs: args.timeout ? Number(args.timeout) : undefined };
  const started = performance.now();
  try {
    const reply = await (verb === "record" ? client!.record(event, options) : client!.counts(query, options));
    return `${took(started)} ${show(reply, args.show?.split(",") ?? [])}`;
  } catch (error) {
    if (error instanceof MistakeError) {
      return `mistake=${error.code}:${error.field ?? ""}`;
    }
    throw error;
  }
}

async function connect(args: Arguments): Promise<string> {
  client?.close();
  try {
    const addresses = args.to?.split(",") ?? [];
    client = await Client.connect({ addresses, timeoutMs: 30_000, caFile: args.ca, token: args.token });
    return "connected=true";
  } catch (error) {
    return error instanceof TypeError ? "connected=misuse" : "connected=false";
  }
}

async function bare(args: Arguments): Promise<string> {
  bareSocket ??= net.connect({ host: "127.0.0.1", port: Number(args.port), noDelay: true });
  const started = performance.now();
  bareSocket.write(args.request ?? "");
  await once(bareSocket, "data");
  return took(started);
}

function took(started: number): string {
  return `micros=${Math.round((performance.now() - started) * 1000)}`;
}

async function obey(command: string): Promise<string> {
  const [verb = "", ...words] = command.split(" ");
  const args: Arguments = Object.fromEntries(words.map(parse));
  switch (verb) {
    case "connect":
      return connect(args);
    case "clock":
      Date.now = () => trueNow() + Number(args.ahead);
      return "";
    case "name":
      hosts.set(args.host, args.records);
      return "";
    case "lookups":
      return `silent=${silentLookups}`;
    case "threads":
      return ""; // the library starts none
    case "bare":
      return bare(args);
    default:
      return call(verb, args);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log((await Promise.all(line.split("\t").map(obey))).join("\t"));
}
client?.close();
bareSocket?.destroy();
