openapi: 3.1.0
info:
  title: Velocity
  version: "1"
  description: Records an event and returns its keys' exact counts over sliding windows. Every node serves all of it.
servers:
  - url: http://127.0.0.1:7400
security:
  - {}
  - token: []

paths:
  /v1/events:
    post:
      operationId: record
      summary: Record an event and return the features that apply to it
      parameters:
        - $ref: "#/components/parameters/strict"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/stamp_age"
      requestBody:
        required: true
        description: At most 64 KiB.
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Event" }
      responses:
        "200":
          description: The event is stored.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/EventReply" }
        "503":
          description: The event was not acknowledged. Features that are ok can still be used. A caller that is at its limit gets an error, and may try again.
          content:
            application/json:
              schema:
                oneOf: [{ $ref: "#/components/schemas/EventReply" }, { $ref: "#/components/schemas/Error" }]
        4XX: { $ref: "#/components/responses/Mistake" }

  /v1/events/batch:
    post:
      operationId: recordBatch
      summary: Record up to 1,000 events at once, each on its own and in no particular order
      parameters:
        - $ref: "#/components/parameters/strict"
        - $ref: "#/components/parameters/timeout_ms"
        - $ref: "#/components/parameters/stamp_age"
      requestBody:
        required: true
        description: At most 1 MiB.
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                events:
                  type: array
                  maxItems: 1000
                  items: { $ref: "#/components/schemas/Event" }
      responses:
        "200":
          description: Every event is stored.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BatchReply" }
        "207":
          description: Some event was turned down or not acknowledged. Check each result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BatchReply" }
        4XX: { $ref: "#/components/responses/Mistake" }
        "503": { $ref: "#/components/responses/Busy" }

  /v1/counts:
    post:
      operationId: counts
      summary: Read features without recording anything
      parameters:
        - $ref: "#/components/parameters/strict"
        - $ref: "#/components/parameters/timeout_ms"
      requestBody:
        required: true
        description: At most 64 KiB.
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Query" }
      responses:
        "200":
          description: The features, each with its own status.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/QueryReply" }
        4XX: { $ref: "#/components/responses/Mistake" }
        "503": { $ref: "#/components/responses/Busy" }

  /v1/explain:
    post:
      operationId: explain
      summary: List the buckets and events behind one feature of one key
      description: Searches the log, so it is for people, not for scoring.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [feature, fields]
              properties:
                feature: { type: string }
                fields: { $ref: "#/components/schemas/Fields" }
                at: { type: string, description: "An earlier time, in RFC 3339 or Unix milliseconds. Only the events that had arrived by then count." }
                limit: { type: integer, minimum: 1, maximum: 500, default: 50 }
                cursor: { type: string, description: The `next` of an earlier page. }
      responses:
        "200":
          description: All the buckets, and one page of events. Both are newest first.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Explanation" }
        4XX: { $ref: "#/components/responses/Mistake" }
        "503": { $ref: "#/components/responses/Mistake" }

  /v1/features:
    get:
      operationId: listFeatures
      summary: List the features
      description: The feature file that was applied last. A feature that is still being backfilled is listed too.
      responses:
        "200":
          description: The feature file, as text and in parts.
          content:
            application/json:
              schema:
                type: object
                required: [version, file, fields, types, features]
                properties:
                  version: { type: integer, format: int64, description: "A checksum of the file, so compare it only for equality." }
                  file: { type: string, description: The whole file in YAML. }
                  types: { type: array, items: { type: string }, description: The event types that can be sent. }
                  fields:
                    type: array
                    items:
                      type: object
                      required: [name, type]
                      properties:
                        name: { type: string }
                        type: { type: string, description: As the file spells it. }
                  features:
                    type: array
                    items:
                      type: object
                      required: [name, events, by, rule]
                      properties:
                        name: { type: string }
                        events: { type: array, items: { type: string } }
                        by: { type: array, items: { type: string } }
                        rule: { type: string, description: "All but its name, as the file spells it." }
                        description: { type: string }
                        owner: { type: string }
        4XX: { $ref: "#/components/responses/Mistake" }
        "503": { $ref: "#/components/responses/Mistake" }

  /v1/top:
    get:
      operationId: top
      summary: List the busiest keys
      description: Samples the last few seconds of the log, so it is for people, not for scoring.
      parameters:
        - { name: field, in: query, description: Only the keys that have this field., schema: { type: string } }
        - { name: limit, in: query, description: How many keys of each kind., schema: { type: integer, minimum: 1, maximum: 100, default: 5 } }
      responses:
        "200":
          description: The keys, busiest first.
          content:
            application/json:
              schema:
                type: object
                required: [over_ms, keys, missing_shards]
                properties:
                  over_ms: { type: integer }
                  missing_shards: { type: array, items: { type: integer }, description: The shards for which no replica answered. }
                  keys:
                    type: array
                    items:
                      type: object
                      required: [by, key, per_second, ids]
                      properties:
                        by: { type: array, items: { type: string } }
                        key: { type: array, items: { type: string }, description: "For each field, a label or an identifier's hash." }
                        per_second: { type: number }
                        ids: { type: array, items: { type: string }, description: Those of a few of its events. }
        4XX: { $ref: "#/components/responses/Mistake" }
        "503": { $ref: "#/components/responses/Mistake" }

  /healthz:
    get:
      operationId: health
      summary: Say whether the process is alive
      responses:
        "200": { description: It is alive. }
  /readyz:
    get:
      operationId: readiness
      summary: Say whether the node has caught up and serves
      responses:
        "200": { description: It serves. }
        "503": { description: It doesn't serve yet. }
  /routez:
    get:
      operationId: routing
      summary: Say whether a load balancer should send callers here
      responses:
        "200": { description: "It is ready, or gives flagged answers because it sees no majority." }
        "503": { description: "It is starting, stopping or behind the others." }
  /metrics:
    get:
      operationId: metrics
      summary: Return the node's metrics
      responses:
        "200":
          description: Prometheus text.
          content:
            text/plain:
              schema: { type: string }

components:
  securitySchemes:
    token: { type: http, scheme: bearer }

  parameters:
    strict:
      name: strict
      in: query
      description: Of simultaneous strict attempts on a key, at most L see a count of L or less. Costs about one more round trip.
      schema: { type: boolean, default: false }
    timeout_ms:
      name: timeout_ms
      in: query
      description: The reply comes by then, with whatever isn't ready flagged. No request waits more than a minute.
      schema: { type: integer, minimum: 1, default: 1000 }
    stamp_age:
      name: Stamp-Age-Ms
      in: header
      description: How long ago the event's `stamp` was taken, by the caller's monotonic clock. With it, the server refuses a stamp from a wrong clock.
      schema: { type: integer, minimum: 0 }

  responses:
    Busy:
      description: The caller has all the connections or memory that it may. Nothing was stored, so try again.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }
    Mistake:
      description: A mistake in the request, which stored nothing.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/Error" }

  schemas:
    Event:
      type: object
      required: [id, type]
      additionalProperties: false
      properties:
        id:
          type: string
          minLength: 1
          maxLength: 128
          description: At most 128 bytes. An id counts at most once on any counter, so a retry with the same time is safe.
        type:
          type: string
          description: One of the event types in the feature file.
        time:
          description: RFC 3339 with any offset, or Unix milliseconds. Without it, the cluster stamps the event.
          oneOf:
            - { type: string, format: date-time }
            - { type: number }
            - { type: "null" }
        stamp:
          $ref: "#/components/schemas/Event/properties/time"
          description: In place of `time`, the caller's clock, for an event that has no time of its own. A revision can't have one.
        fields: { $ref: "#/components/schemas/Fields" }
        features:
          type: array
          items: { type: string }
          description: The only features wanted in the reply. It changes nothing that is counted.
        windows: { $ref: "#/components/schemas/Windows" }
      examples:
        - { id: auth-7f3a, type: auth, fields: { card: tok_123, ip: 192.0.2.7, amount: 1299 } }
    Query:
      type: object
      additionalProperties: false
      properties:
        fields: { $ref: "#/components/schemas/Fields" }
        features:
          type: array
          items: { type: string }
          description: Without it, all features whose key is among the fields.
        windows: { $ref: "#/components/schemas/Windows" }
    Windows:
      type: object
      description: Parts of features' declared windows, each under a name of the caller's.
      maxProperties: 16
      additionalProperties:
        type: object
        required: [feature, from]
        additionalProperties: false
        properties:
          feature: { type: string }
          from:
            type: [string, number]
            description: RFC 3339, Unix milliseconds, or a duration before as_of such as 168h. It is rounded down to one of the feature's buckets.
          to:
            type: [string, number, "null"]
            description: Likewise, but rounded up. Without it there is no upper end.
    Fields:
      type: object
      description: Fields that the feature file declares. Null or empty is absent. A bad value is left out, with a warning.
      additionalProperties:
        type: [string, integer, boolean, "null"]

    EventReply:
      type: object
      required: [id, outcome, duplicate, as_of, features]
      properties:
        id: { type: string }
        outcome:
          type: string
          enum: [stored, unknown, refused]
          description: |
            stored: on disk on a majority of the replicas of every key.
            unknown: in the end it counts on all its keys or on none; send it again with the same id.
            refused: this request stored nothing anywhere.
        duplicate: { type: boolean, description: Some key had the id already. }
        time: { type: string, format: date-time, description: "As it was sent or stamped. Left out if the event had none, wasn't stored, and was stamped by a clock that may be wrong." }
        as_of: { type: string, format: date-time }
        features: { $ref: "#/components/schemas/Features" }
        windows: { $ref: "#/components/schemas/WindowValues" }
        warnings: { $ref: "#/components/schemas/Warnings" }
    QueryReply:
      type: object
      required: [as_of, features]
      properties:
        as_of: { type: string, format: date-time }
        features: { $ref: "#/components/schemas/Features" }
        windows: { $ref: "#/components/schemas/WindowValues" }
        warnings: { $ref: "#/components/schemas/Warnings" }
    BatchReply:
      type: object
      required: [results]
      properties:
        results:
          type: array
          description: In the order of the events.
          items:
            oneOf:
              - $ref: "#/components/schemas/EventReply"
              - $ref: "#/components/schemas/Error"
    Features:
      type: object
      additionalProperties: { $ref: "#/components/schemas/Feature" }
    WindowValues:
      type: object
      description: One for each window that the request chose.
      additionalProperties:
        allOf:
          - $ref: "#/components/schemas/Feature"
          - type: object
            properties:
              from: { type: string, format: date-time, description: As it was rounded. }
              to: { type: string, format: date-time, description: As it was rounded. }
    Feature:
      type: object
      required: [status]
      properties:
        status:
          type: string
          enum: [ok, stale, unavailable]
          description: |
            ok: counts every event acknowledged before the request began.
            stale: counts at least every event acknowledged more than age_ms ago.
            unavailable: there is no value.
        value:
          type: [integer, "null"]
          format: int64
          description: Missing when unavailable. Null when a max, min, avg, stddev, first_seen, last_seen or last feature has no event to give.
        age_ms:
          type: integer
          description: When stale, how far behind the value may be. When unavailable, for how long it has been so.
        reason:
          type: string
          description: Why it isn't ok. Later versions may add reasons.
          examples: [timeout, no_majority, invalid_field]
        progress:
          type: integer
          description: With the reason backfilling, the percentage of the backfill that is done, and after that of the window that is covered.
        since:
          type: string
          format: date-time
          description: With a lifetime window, unless it is unavailable, the time from which it covers every event.
    Explanation:
      type: object
      required: [feature, as_of, window_start, bucket_ms, value, recounted, matches, status, node, shard, positions, buckets, total_events, events]
      properties:
        feature: { type: string }
        as_of: { type: string, format: date-time }
        window_start: { type: string, format: date-time, description: The window has no upper end. }
        bucket_ms: { type: integer, format: int64, description: Zero for a lifetime feature. }
        value: { type: [integer, "null"], format: int64, description: What the replica serves. }
        recounted: { type: [integer, "null"], format: int64, description: What the buckets come to. }
        matches: { type: boolean }
        status: { type: string, enum: [ok, stale], description: It is stale if the cluster knows that it may lack events. }
        reason: { type: string, enum: [backfilling, standby], description: Why it is stale. }
        age_ms: { type: integer, format: int64, description: A stale value has every event that was acknowledged longer ago than this. }
        node: { type: string }
        shard: { type: integer }
        positions:
          type: object
          description: The last log entry that each path has reached.
          properties:
            batch: { type: integer, format: int64 }
            stream: { type: integer, format: int64 }
            applied: { type: integer, format: int64 }
        reset: { $ref: "#/components/schemas/Explanation/properties/events/items", description: The last reset in the window. The events up to its time are left out. }
        buckets:
          type: array
          items:
            type: object
            required: [start, end, events, value, paths]
            properties:
              start: { type: string, format: date-time }
              end: { type: string, format: date-time }
              events: { type: integer }
              value: { type: [integer, "null"], format: int64 }
              paths:
                type: object
                description: What the events of each of batch, stream and inline come to.
                additionalProperties: { type: [integer, "null"], format: int64 }
        total_events: { type: integer }
        scored:
          type: object
          description: With `at`, the event that arrived in that millisecond, if just one did.
          required: [id, recounted]
          properties:
            id: { type: string }
            recounted: { type: [integer, "null"], format: int64, description: "Its reply by today's rule, had each event been counted as it arrived." }
            doubt: { type: string, enum: [overlap, redefined, erased, unrecorded], description: Why the reply may have had another value. }
        reply:
          type: object
          description: If `scored` has no doubt, the value that was served for that event. `value` beside it is a read's.
          required: [id, value]
          properties:
            id: { type: string }
            value: { type: [integer, "null"], format: int64 }
        logged_later: { type: integer, description: "With `at`, the events that are left out, though a restore or a retired shard may have brought them." }
        events:
          type: array
          items:
            type: object
            required: [id, id_hash, time, path, value, log_index]
            properties:
              id: { type: [string, "null"], description: Null if the search for its text ended without it. }
              id_hash: { type: string }
              time: { type: string, format: date-time }
              path: { type: string, enum: [batch, stream, inline] }
              value: { type: integer, format: int64, description: A distinct member is 1 on its newest event and 0 on others. }
              member: { type: string, description: The hash of a distinct member. }
              log_index: { type: integer, format: int64 }
              revision: { type: integer, format: int64 }
              fields: { type: object, additionalProperties: true, description: "The event's fields, if an admin asked for them." }
              logged_at: { type: string, format: date-time }
        next: { type: string, description: Absent on the last page. }
        withdrawn:
          type: array
          description: The newest of the revisions that have taken an event of this page's time out of the value.
          items: { $ref: "#/components/schemas/Explanation/properties/events/items" }
        total_withdrawn: { type: integer }
    Warnings:
      type: array
      description: >-
        Fields whose values were bad, and were left out, or the one because of which no feature counts the event.
        The field `id` says that another copy of the id outranks this one, and `features` that the reply may lack new features.
      items:
        type: object
        required: [field, message]
        properties:
          field: { type: string }
          message: { type: string }
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: { type: string, examples: [invalid_json, invalid_id, unknown_field] }
            field: { type: string }
            message: { type: string }
