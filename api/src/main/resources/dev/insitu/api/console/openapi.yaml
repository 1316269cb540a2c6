openapi: 3.1.0
info:
  title: Insitu
  version: 0.10.0
  description: >-
    Events go to any member of a site; alerts, rules and verdicts come from any coordinator. An
    operation's tags name the nodes that serve it, and its security the right that its token needs.
    Times are epoch milliseconds in cluster time.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers: [{url: /}]
tags: [{name: site}, {name: coordinator}]

paths:
  /ready:
    get:
      operationId: getReady
      summary: Whether the node has caught up, and its group has a majority
      tags: [site, coordinator]
      security: []
      responses:
        "200":
          description: It serves.
          content:
            application/json:
              schema: {type: object, required: [ready], properties: {ready: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      tags: [site, coordinator]
      security: [{token: [metrics]}]
      responses:
        "200": {description: No label holds a key., content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/force-vote:
    post:
      operationId: forceVote
      summary: Lets this node go on without an absent member or a lost disk, at the risk of losing saved data
      description: >
        For a member that has restarted and can't prove that its disk is current, or whose site has
        lost all its disks. Call the member itself.
        It answers 409 if it has another name, or is not waiting.
      tags: [site, coordinator]
      security: [{token: [administer]}]
      parameters: [{name: node, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: It votes as soon as it hears from a majority.
          content:
            application/json:
              schema: {type: object, required: [forced], properties: {forced: {type: boolean}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams:
    get:
      operationId: listStreams
      summary: The declared streams
      tags: [site, coordinator]
      security: [{token: []}]
      responses:
        "200":
          description: Their names and columns.
          content: {application/json: {schema: {$ref: "#/components/schemas/Streams"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{stream}:
    parameters: [{name: stream, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getStream
      summary: One stream, as this node last heard of it
      tags: [site, coordinator]
      security: [{token: []}]
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putStream
      summary: Create a stream, or add columns that are NULL or have a DEFAULT. Any other change gets 409.
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody: {description: The whole CREATE STREAM statement., required: true, content: {text/plain: {schema: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{stream}/events:
    parameters: [{name: stream, in: path, required: true, schema: {type: string}}]
    post:
      operationId: postEvents
      summary: Save a batch's new rows, all or none
      description: >
        A row whose id the site has is a repeat, and is skipped. Its id is in the stream's UNIQUE columns, or in its field @id, as 32 hex digits.
        A row with a known UNIQUE id and other values gets 409, with its line.
      tags: [site]
      security: [{token: [ingest]}]
      parameters:
        - {name: site, in: query, schema: {type: string}, description: A node of another site refuses the batch.}
        - {name: rejects, in: query, schema: {enum: [skip]}, description: "Save the good rows, and list the bad ones in the receipt."}
        - {name: rename, in: query, schema: {type: string}, description: "The stream's names for fields, as in src=caller,start=time,note=. An empty one leaves a field out."}
        - {name: time-unit, in: query, schema: {enum: [s, ms, us, ns]}, description: Of times that are numbers.}
        - {name: time-format, in: query, schema: {type: string}, description: "Of times that are dates but not ISO 8601, such as yyyyMMddHHmmss."}
        - {name: time-zone, in: query, schema: {type: string}, description: "Of dates without an offset, such as Europe/Zagreb."}
        - {name: Content-Encoding, in: header, schema: {type: string}, description: "gzip, for a body that is within the limit once inflated."}
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: A repeat within the stream's lateness saves nothing.}
        - {name: Last-Seen, in: header, schema: {type: string}, description: The latest receipt's Seen. A site that has lost that batch stops.}
        - {name: Source, in: header, schema: {type: string}, description: Names the sender's clock.}
        - {name: Sent-At, in: header, schema: {type: integer}, description: That clock's reading.}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              items: {type: object, additionalProperties: true, description: "An event: its time, and its values by the names of the columns."}
          application/x-ndjson: {schema: {type: string}}
          text/csv: {schema: {type: string}}
      responses:
        "200":
          description: Two members have it on disk.
          headers: {Seen: {description: To be sent back as Last-Seen., schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: readEvents
      summary: Read a site's saved events, or ask a coordinator for one key's events at all sites
      description: A site takes from and limit. A coordinator needs column and value, and takes the rest but from.
      tags: [site, coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: from, in: query, x-only: site, schema: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/limit"
        - {name: column, in: query, x-only: coordinator, schema: {type: string}, description: As /v1/keys names it.}
        - {name: value, in: query, x-only: coordinator, schema: {type: string}, description: The key.}
        - {name: since, in: query, x-only: coordinator, schema: {type: integer}, description: The earliest time of an event.}
        - {name: until, in: query, x-only: coordinator, schema: {type: integer}, description: The latest.}
        - {name: after, in: query, x-only: coordinator, schema: {type: string}, description: The last page's next.}
      responses:
        "200":
          description: A page. At a site only an empty one is the end, and at a coordinator one without next.
          content: {application/json: {schema: {$ref: "#/components/schemas/Events"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/keys:
    get:
      operationId: listKeys
      summary: What the rules in force are partitioned by, and so what can be investigated
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: Each key of each stream.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys:
                    type: array
                    items:
                      type: object
                      required: [stream, column, rules]
                      properties: {stream: {type: string}, column: {type: string}, rules: {$ref: "#/components/schemas/Names"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts:
    get:
      operationId: readAlerts
      summary: Read or follow the alert log
      description: >
        Without `from`, reading starts at the oldest record. An offset that retention has removed
        gets 410, and the problem's `first` is the oldest that is left. One greater than the next to
        be written gets 416. Offsets jump ahead after a restore. `next` passes over the
        records that don't match. A gap may hide a match of any key, so it is left out only
        if its span lies outside `since` and `until`, or it names another rule.
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
        - {name: wait, in: query, schema: {type: integer}, description: Milliseconds to wait for a record.}
        - {name: Last-Seen, in: header, schema: {type: string}, description: The latest page's seen. A log that has lost that record gets a gap.}
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/min_probability"
        - $ref: "#/components/parameters/max_probability"
        - $ref: "#/components/parameters/shadow"
        - {name: Last-Event-ID, in: header, schema: {type: integer}, description: Resumes an event stream.}
      responses:
        "200":
          description: A page, or one server-sent event for each record.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Records"}}
            text/event-stream: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/search:
    get:
      operationId: searchAlerts
      summary: Search all retained records, newest first
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: before, in: query, schema: {type: integer}, description: The last page's next.}
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/min_probability"
        - $ref: "#/components/parameters/max_probability"
        - $ref: "#/components/parameters/shadow"
      responses:
        "200":
          description: A page. As CSV, only the first has the heading, and next is in the header Next.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  next: {type: integer, description: Left out if no older record matches.}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/counts:
    get:
      operationId: countAlerts
      summary: Count the matching alerts by rule, and by the period in which their windows end
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/min_probability"
        - $ref: "#/components/parameters/max_probability"
        - $ref: "#/components/parameters/shadow"
      responses:
        "200":
          description: At most 128 periods. Revisions and gaps are not counted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Counts"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/{offset}:
    get:
      operationId: getAlert
      summary: One alert or revision, with the other records of its match and the span of its window
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
        - {name: offset, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The record. There is no window if its rule is no longer known.
          content: {application/json: {schema: {$ref: "#/components/schemas/OneAlert"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts/{offset}/rise:
    get:
      operationId: getAlertRise
      summary: How an alert's probability rose, computed from its evidence
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
        - {name: offset, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The probability after each event of the evidence.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rise"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules:
    get:
      operationId: listRules
      summary: The rules that are in force, preparing or refused, each with its status
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
      responses:
        "200":
          description: All rules.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
      - {name: If-Match, in: header, schema: {type: string}, description: A change gets 412 unless the rule has this ETag.}
      - {name: If-None-Match, in: header, schema: {type: string}, description: "With *, a put gets 412 if the rule exists."}
      - {name: Change-Set, in: header, schema: {type: string}, description: "ID/N: the N puts with this value become live together, or not at all."}
      - {name: Restores-Change-At, in: header, schema: {type: integer}, description: "A restore dates its put back to the user's change. Epoch milliseconds."}
    get:
      operationId: getRule
      summary: One rule, with its ETag
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
      responses:
        "200":
          description: The rule, as the list has it.
          headers: {ETag: {schema: {type: string}}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules/properties/rules/items"}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRule
      summary: Begin to prepare a new rule, or a new version of one
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - $ref: "#/components/parameters/shadow"
      requestBody: {$ref: "#/components/requestBodies/Rule"}
      responses:
        "200": {$ref: "#/components/responses/Put"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRule
      summary: Delete a rule
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - $ref: "#/components/parameters/shadow"
      responses:
        "200": {$ref: "#/components/responses/Deletion"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/keys/{key}:
    get:
      operationId: getVerdict
      summary: The verdict on one key's last window
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
        - $ref: "#/components/parameters/name"
        - {name: key, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The verdict.
          content: {application/json: {schema: {$ref: "#/components/schemas/Verdict"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/history:
    get:
      operationId: getRuleHistory
      summary: A rule's versions, newest first
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/shadow"
        - $ref: "#/components/parameters/limit"
        - {name: before, in: query, schema: {type: integer}, description: The last page's next.}
      responses:
        "200":
          description: A page. Versions that ended below feature level 9 have no times.
          content:
            application/json:
              schema:
                type: object
                required: [name, versions]
                properties:
                  name: {type: string}
                  shadow: {type: boolean}
                  etag: {type: string, description: Left out if the rule was deleted.}
                  next: {type: integer}
                  versions:
                    type: array
                    items:
                      type: object
                      required: [version, status, text]
                      properties:
                        version: {type: integer}
                        status: {enum: [preparing, refused, live, ended]}
                        live_from: {type: integer}
                        live_until: {type: integer}
                        text: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/rollback:
    post:
      operationId: rollBackRule
      summary: Put the text of an earlier version as a new one
      description: It takes the headers of a put.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/name"
        - {name: version, in: query, required: true, schema: {type: integer}, description: The one to go back to.}
      responses:
        "200": {$ref: "#/components/responses/Put"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rules/{name}/promote:
    post:
      operationId: promoteShadow
      summary: Put the text of a rule's shadow, which ends when that is live
      description: It takes the headers of a put.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/name"
        - {name: version, in: query, required: true, schema: {type: integer}, description: The shadow's.}
      responses:
        "200": {$ref: "#/components/responses/Put"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backtests/{id}:
    parameters:
      - $ref: "#/components/parameters/id"
    put:
      operationId: putBacktest
      summary: Try a rule on the events that the sites hold
      description: Only this coordinator knows the backtest. A repeat gives its status, or starts it where it is unknown.
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - {name: seconds, in: query, schema: {type: integer, minimum: 1, maximum: 900, default: 120}, description: It stops after so long.}
        - {name: lists, in: query, schema: {enum: [saved, current], default: saved}, description: "With current, every event is tested against today's lists and tables. The answer's lists then has their versions."}
      requestBody: {$ref: "#/components/requestBodies/Rule"}
      responses:
        "200": {$ref: "#/components/responses/Backtest"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBacktest
      summary: A backtest's progress, and what it has found so far
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200": {$ref: "#/components/responses/Backtest"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelBacktest
      summary: Cancel a backtest, and keep what it has found
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200": {$ref: "#/components/responses/Backtest"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backtests/{id}/alerts:
    parameters:
      - $ref: "#/components/parameters/id"
    get:
      operationId: readBacktestAlerts
      summary: A backtest's alerts, key by key
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. Its events have only the columns that the rule reads.
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables:
    get:
      operationId: listTables
      summary: All tables, without their rows
      tags: [site, coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: The tables.
          content: {application/json: {schema: {type: object, properties: {tables: {type: array, items: {$ref: "#/components/schemas/Table"}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getTable
      summary: One table, and with either parameter a page of its rows, in the order of their keys' UTF-8 bytes
      tags: [site, coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: after, in: query, description: Only the rows after this key., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putTable
      summary: Replace all rows of a table. With a CREATE TABLE as the body, create it or add columns.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - {name: Seen-Changed-At, in: header, description: "The table's changed_at before the first try, or 0 if it had none. All later edits stay on top of the file.", schema: {type: integer}}
        - {name: empty, in: query, description: Lets a file without rows empty the table., schema: {type: boolean}}
        - {name: changed_at, in: query, description: "Dates the change back, as a restore does. Epoch milliseconds.", schema: {type: integer}}
        - {name: separator, in: query, description: "One character, or tab. By default it is as the first rows have it.", schema: {type: string}}
        - {name: columns, in: query, description: "The names for a CSV without a header, with commas between.", schema: {type: string}}
        - {name: rename, in: query, description: "FROM=TO for each column that the file names otherwise, with commas between.", schema: {type: string}}
      requestBody: {description: "CSV with a header or JSON lines, of up to 1 GiB, which may be compressed with gzip.", content: {text/csv: {schema: {type: string}}, application/x-ndjson: {schema: {type: string}}, text/plain: {schema: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{name}/{key}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: key, in: path, required: true, schema: {type: string}}
    get:
      operationId: getRow
      summary: One row, or 404 if the table lacks it
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: The row, and the version that last put it.
          content: {application/json: {schema: {type: object, required: [version, row], properties: {version: {type: integer}, changed_at: {type: integer}, row: {type: object}}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putRow
      summary: Add or replace a row. A column that is left out gets its default.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody: {description: "A JSON object, or a header and one line of CSV. The key may be left out.", content: {application/json: {schema: {type: object}}, text/csv: {schema: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRow
      summary: Remove a row, or get 404 if the table lacks it
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      responses:
        "200": {$ref: "#/components/responses/Table"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists:
    get:
      operationId: listLists
      summary: All lists, without their entries
      tags: [site, coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: The lists.
          content: {application/json: {schema: {type: object, properties: {lists: {type: array, items: {$ref: "#/components/schemas/ListStatus"}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getList
      summary: One list, and with either parameter a page of its entries, in the order of their UTF-8 bytes
      tags: [site, coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: after, in: query, description: Only the entries after this text., schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200": {$ref: "#/components/responses/ListStatus"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putList
      summary: Replace a list or create it. With the header If-None-Match set to * and no body, only create it.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - {name: Seen-Changed-At, in: header, description: "The list's changed_at before the first try, or 0 if it had none. All later edits stay on top of the file.", schema: {type: integer}}
        - {name: empty, in: query, description: Lets a file without entries empty the list., schema: {type: boolean}}
        - {name: changed_at, in: query, description: "Dates the change back, as a restore does. Epoch milliseconds.", schema: {type: integer}}
      requestBody: {description: "One entry a line, up to 1 GiB. A tab and a JSON object with expires_at or reason may follow each.", content: {text/plain: {schema: {type: string}}}}
      responses:
        "200": {$ref: "#/components/responses/ListStatus"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeList
      summary: Add and remove up to 1,000 entries as one change. It is no error to remove one that the list lacks.
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                add:
                  type: array
                  items:
                    type: object
                    required: [entry]
                    properties:
                      entry: {type: string}
                      reason: {type: string, maxLength: 500}
                      expires_at: {type: integer, description: Epoch milliseconds.}
                      expires_in: {type: integer, description: "Milliseconds from now, in place of expires_at."}
                remove: {type: array, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/ListStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/lists/{name}/{entry}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
      - {name: entry, in: path, required: true, schema: {type: string}}
    get:
      operationId: getEntry
      summary: One entry, or 404 if the list lacks it
      description: >
        A site's member answers from its own copy, also while the site is cut off, and both of its answers name the list's version.
        It answers 503 if it may be over a second behind its leader. It also takes a token of the role lookup.
      tags: [site, coordinator]
      security: [{token: [read]}]
      x-security-at-site: [{token: [lookup]}]
      parameters:
        - {name: prefix, in: query, x-only: site, schema: {type: boolean}, description: Gives the longest entry that begins the text.}
      responses:
        "200": {description: The entry., content: {application/json: {schema: {$ref: "#/components/schemas/ListEntry"}}}}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putEntry
      summary: Add an entry, or replace its reason and its expiry
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                reason: {type: string, maxLength: 500}
                expires_at: {type: integer, description: Epoch milliseconds.}
                expires_in: {type: integer, description: "Milliseconds from now, in place of expires_at."}
      responses:
        "200": {$ref: "#/components/responses/ListStatus"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteEntry
      summary: Remove an entry, or get 404 if the list lacks it
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      responses:
        "200": {$ref: "#/components/responses/ListStatus"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/me:
    get:
      operationId: getCaller
      summary: The caller's name and rights
      tags: [coordinator]
      security: [{token: []}]
      responses:
        "200":
          description: The caller.
          content:
            application/json:
              schema:
                type: object
                required: [user, rights]
                properties: {user: {type: string}, rights: {type: array, items: {type: string}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/queue:
    get:
      operationId: readQueue
      summary: "Cases, worst first: by severity, and then by probability"
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: status, in: query, schema: {type: string}, description: "open, fraud or false_alarm, or several with commas."}
        - {name: key, in: query, schema: {type: string}}
        - {name: rule, in: query, schema: {type: string}, description: Only cases with an alert of this rule.}
        - {name: assignee, in: query, schema: {type: string}}
        - {name: unassigned, in: query, schema: {type: boolean}}
        - {name: min_severity, in: query, schema: {enum: [low, medium, high, critical]}}
        - {name: before, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: A page, which may be short before the end. As CSV, its next is in the Next header.
          content:
            application/json:
              schema:
                type: object
                required: [cases]
                properties:
                  cases: {type: array, items: {$ref: "#/components/schemas/Case"}}
                  next: {type: string, description: "Pass it as before to go on. It is left out at the end."}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/coordinators:
    get:
      operationId: listCoordinators
      summary: Where clients reach each coordinator
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: As the deployment lists them.
          content:
            application/json:
              schema:
                type: object
                required: [coordinators]
                properties:
                  coordinators:
                    type: array
                    items:
                      type: object
                      required: [name, address, serving]
                      properties:
                        name: {type: string}
                        address: {type: string, description: Its host and port.}
                        serving: {type: boolean, description: Whether it gave this answer.}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cases:
    get:
      operationId: listCases
      summary: Cases, newest first
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: status, in: query, schema: {type: string}, description: "open, fraud or false_alarm, or several with commas."}
        - {name: key, in: query, schema: {type: string}}
        - {name: rule, in: query, schema: {type: string}, description: Only cases with an alert of this rule.}
        - {name: assignee, in: query, schema: {type: string}}
        - {name: unassigned, in: query, schema: {type: boolean}}
        - {name: min_severity, in: query, schema: {enum: [low, medium, high, critical]}}
        - {name: before, in: query, schema: {type: integer}}
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: A page, which may be short before the end. As CSV, its next is in the Next header.
          content:
            application/json:
              schema:
                type: object
                required: [cases]
                properties:
                  cases: {type: array, items: {$ref: "#/components/schemas/Case"}}
                  next: {type: integer, description: "Pass it as before to go on. It is left out at the end."}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: openCase
      summary: Open a case for a key, or get its open one
      tags: [coordinator]
      security: [{token: [cases]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties: {key: {type: string}, comment: {type: string, maxLength: 4000}}
      responses:
        "200": {$ref: "#/components/responses/Case"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cases/{case}:
    parameters:
      - {name: case, in: path, required: true, schema: {type: integer}}
    get:
      operationId: getCase
      summary: One case
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200": {$ref: "#/components/responses/Case"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: changeCase
      summary: Assign, comment on, close or reopen a case
      tags: [coordinator]
      security: [{token: [cases]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - {name: If-Match, in: header, schema: {type: string}, description: "The case's ETag, or *. Without it, a change that would replace a verdict or another's assignment gets 409."}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                status: {enum: [open, fraud, false_alarm]}
                assignee: {type: [string, "null"], maxLength: 200}
                comment: {type: string, maxLength: 4000}
      responses:
        "200": {$ref: "#/components/responses/Case"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cases/{case}/alerts:
    parameters:
      - {name: case, in: path, required: true, schema: {type: integer}}
    get:
      operationId: readCaseAlerts
      summary: A case's alerts, by their window ends, newest first
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: before, in: query, schema: {type: integer}}
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [alerts]
                properties:
                  alerts: {type: array, items: {$ref: "#/components/schemas/CaseAlert"}}
                  next: {type: integer, description: "Pass it as before to go on. It is left out at the end."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cases/{case}/history:
    parameters:
      - {name: case, in: path, required: true, schema: {type: integer}}
    get:
      operationId: getCaseHistory
      summary: What was done to a case, oldest first
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - {name: after, in: query, schema: {type: integer}}
        - {$ref: "#/components/parameters/limit"}
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema:
                type: object
                required: [history]
                properties:
                  history: {type: array, items: {$ref: "#/components/schemas/CaseEdit"}}
                  next: {type: integer, description: "Pass it as after to go on. It is left out at the end."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cases/{case}/lists/{name}:
    parameters:
      - {name: case, in: path, required: true, schema: {type: integer}}
      - {$ref: "#/components/parameters/name"}
    put:
      operationId: putCaseOnList
      summary: Put a case's key on a list
      tags: [coordinator]
      security: [{token: [rules]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      responses:
        "200": {$ref: "#/components/responses/Case"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/precision:
    get:
      operationId: getPrecision
      summary: How many cases there are of each status, in all and for each rule
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200": {description: The counts., content: {application/json: {schema: {$ref: "#/components/schemas/CaseTally"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    get:
      operationId: getBackup
      summary: A backup of streams, rules, lists, alerts, cases and the audit trail, as of one instant
      tags: [coordinator]
      security: [{token: [administer]}]
      responses:
        "200": {description: "The file. A failure cuts it short, so check it with 'insitu backup verify'.", content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/restore:
    post:
      operationId: restoreStep
      summary: One step of 'insitu restore', which is safe to repeat
      tags: [coordinator]
      security: [{token: [administer]}]
      requestBody: {description: A RestoreStep of backups.proto., required: true, content: {application/x-protobuf: {schema: {type: string, format: binary}}}}
      responses:
        "200":
          description: How many of the piece's items have had each outcome, or how a list stands to that of the backup.
          content:
            application/json:
              schema:
                type: object
                properties: {standing: {enum: [same, alike, older, acted_on, changed, unknown]}}
                additionalProperties: {type: integer}
        default: {$ref: "#/components/responses/Problem"}
  /v1/explain:
    post:
      operationId: explainRule
      summary: Check a rule and derive its filter, changing nothing
      tags: [coordinator]
      security: [{token: [read]}]
      requestBody: {$ref: "#/components/requestBodies/Rule"}
      responses:
        "200":
          description: The rule has no mistakes. The numbers are weights, of which a hit needs 1.
          content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/pending:
    get:
      operationId: listPending
      summary: Windows that wait for an unreachable site, or for a long evaluation
      tags: [coordinator]
      security: [{token: [read]}]
      parameters:
        - $ref: "#/components/parameters/shadow"
        - $ref: "#/components/parameters/limit"
        - {name: key, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: string}, description: The last page's next.}
      responses:
        "200":
          description: A page.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pending"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/overview:
    get:
      operationId: getOverview
      summary: Each site's reachability, lag and clock, and the last hour's traffic
      tags: [coordinator]
      security: [{token: [read]}]
      parameters: [{name: since, in: query, schema: {type: integer}, description: Only later traffic.}]
      responses:
        "200":
          description: What the active team knows. A figure that is not known yet is left out.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/costs:
    get:
      operationId: getCosts
      summary: What each rule costs to evaluate, and the keys that are costly now
      tags: [coordinator]
      security: [{token: [administer]}]
      responses:
        "200":
          description: The figures of the whole active team, with the worst first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Costs"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: Asks every node of the cluster whether it is ready
      tags: [coordinator]
      security: [{token: [read]}]
      parameters: [{name: max_age, in: query, schema: {type: integer}, description: An answer of up to so many milliseconds ago will do.}]
      responses:
        "200":
          description: What this coordinator heard within two seconds. It need not be ready itself.
          content: {application/json: {schema: {$ref: "#/components/schemas/Nodes"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/sign-in:
    get:
      operationId: getSignIn
      summary: Where to sign in by OpenID Connect, or 404 if there is no provider
      tags: [coordinator]
      security: []
      responses:
        "200":
          description: What the authorization code flow needs. Its ID token then serves as the bearer token.
          content:
            application/json:
              schema:
                type: object
                required: [issuer, client_id, scope, authorization_endpoint, token_endpoint]
                properties:
                  issuer: {type: string}
                  client_id: {type: string}
                  scope: {type: string}
                  authorization_endpoint: {type: string}
                  token_endpoint: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      summary: All tokens, with those of the deployment file and those that were revoked
      tags: [coordinator]
      security: [{token: [administer]}]
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addToken
      summary: Adds a token for a user
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [user, role]
              properties:
                user: {type: string}
                role: {enum: [ingest, lookup, metrics, read, cases, rules, administer]}
                site: {type: string, description: Only this site's members take the token.}
                sha256: {type: string, description: "The digest of a secret that the client has drawn, which should begin with insitu-. It makes the call safe to repeat."}
      responses:
        "200":
          description: The token. Its secret is shown this once, unless the client has drawn it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeTokens
      summary: Revokes the token with this id, or all of this user's, for good
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
        - $ref: "#/components/parameters/name"
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/connectors:
    get:
      operationId: listConnectors
      summary: The cluster's connectors, without their secrets
      tags: [coordinator]
      security: [{token: [administer]}]
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                required: [connectors]
                properties: {connectors: {type: array, items: {$ref: "#/components/schemas/Connector"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/connectors/{name}:
    parameters: [{$ref: "#/components/parameters/name"}]
    get:
      operationId: getConnector
      summary: One connector, without its secrets
      tags: [coordinator]
      security: [{token: [administer]}]
      responses:
        "200": {$ref: "#/components/responses/Connector"}
        default: {$ref: "#/components/responses/Problem"}
    put:
      operationId: putConnector
      summary: Set a connector, or replace all its settings
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ConnectorSettings"}}}}
      responses:
        "200": {$ref: "#/components/responses/Connector"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteConnector
      summary: Stop a connector, also one that a node's file still has
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - $ref: "#/components/parameters/change_key"
        - $ref: "#/components/parameters/asked_at"
      responses:
        "200":
          description: It is deleted.
          content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: readAudit
      summary: Who changed what, and who investigated which key, newest first
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - {name: user, in: query, schema: {type: string}}
        - {name: kind, in: query, schema: {enum: [rule, list, stream, token, connector, case, key, cluster]}}
        - {name: name, in: query, schema: {type: string}, description: "That of the rule, list, stream or case, the token's user, or the key."}
        - {name: since, in: query, schema: {type: integer}}
        - {name: until, in: query, schema: {type: integer}}
        - {name: after, in: query, schema: {type: string}, description: The last page's next.}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page. It may be short or empty, and only the last has no next.
          content:
            application/json:
              schema:
                type: object
                required: [records]
                properties:
                  next: {type: string}
                  records:
                    type: array
                    items:
                      type: object
                      required: [at, user, kind, name, action, detail]
                      properties:
                        at: {type: integer}
                        user: {type: string}
                        token: {type: string, description: The id of the user's token. A user of OpenID Connect has none.}
                        kind: {type: string}
                        name: {type: string}
                        action: {type: string}
                        detail: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/standby:
    get:
      operationId: getStandby
      summary: Whether a standby team is warm, and how far it is behind
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200": {$ref: "#/components/responses/Standby"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/teams/{team}/hand-over:
    post:
      operationId: handOver
      summary: Has the standby take over from this team, and answers once it has
      description: It gets 409 with the reason, and changes nothing, unless the standby is warm. For a team that is not active it does nothing, so it is safe to repeat.
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters: [{name: team, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {$ref: "#/components/responses/Standby"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:
    get:
      operationId: getUpgrade
      summary: Each node's build, and the cluster's feature level
      tags: [coordinator]
      security: [{token: [read]}]
      responses:
        "200":
          description: What this coordinator heard within two seconds.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: upgrade
      summary: Raises the feature level to the newest that this coordinator has
      description: It gets 409, and changes nothing, unless every node answers and has that level. It is safe to repeat.
      tags: [coordinator]
      security: [{token: [administer]}]
      parameters:
        - name: without
          in: query
          description: Nodes or sites, with commas between them, that need not answer.
          schema: {type: string}
      responses:
        "200":
          description: The cluster is at that level. The nodes are shown as they were just before.
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Problem"}
  /:
    get:
      operationId: getConsole
      summary: The web console
      tags: [coordinator]
      security: []
      responses: {"200": {description: Its page., content: {text/html: {schema: {type: string}}}}}
  /console/{file}:
    get:
      operationId: getConsoleFile
      summary: The console's files, and this document as openapi.yaml
      tags: [coordinator]
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: The file.}
        default: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    shadow: {name: shadow, in: query, schema: {type: boolean, default: false}, description: "For shadows in place of the rules in force. Their records have offsets of their own."}
    from: {name: from, in: query, schema: {type: integer, minimum: 0}}
    id: {name: id, in: path, required: true, schema: {type: string}, description: "Chosen by the client: up to 64 letters, digits, dots and dashes."}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    rule: {name: rule, in: query, schema: {type: string}, description: Only this rule's records. A name that no rule ever had gets 404.}
    key: {name: key, in: query, schema: {type: string}, description: Only this key's records.}
    since: {name: since, in: query, schema: {type: integer}, description: Only windows that end at or after this epoch millisecond.}
    until: {name: until, in: query, schema: {type: integer}, description: Only windows that end at or before this epoch millisecond.}
    min_probability: {name: min_probability, in: query, schema: {type: number, minimum: 0, maximum: 1}}
    max_probability: {name: max_probability, in: query, schema: {type: number, minimum: 0, maximum: 1}}
    asked_at: {name: Asked-At, in: header, schema: {type: integer}, description: Cluster time before the first try. A change that was asked for later is not undone.}
    change_key: {name: Idempotency-Key, in: header, schema: {type: string}, description: "A repeat by the same user has no effect, and gets 422 if its body differs."}
  requestBodies:
    Rule: {description: One CREATE RULE statement., required: true, content: {text/plain: {schema: {type: string}}}}
  responses:
    Standby:
      description: What this coordinator has heard of the teams, up to a second ago.
      content: {application/json: {schema: {$ref: "#/components/schemas/Standby"}}}
    Put:
      description: The version with this text. The list of rules shows when it is live.
      content:
        application/json:
          schema:
            type: object
            required: [name, version]
            properties: {name: {type: string}, version: {type: integer}, etag: {type: string}}
    Backtest:
      description: The backtest as it stands.
      content: {application/json: {schema: {$ref: "#/components/schemas/Backtest"}}}
    Case:
      description: The case as it now is.
      content: {application/json: {schema: {$ref: "#/components/schemas/Case"}}}
    ListStatus:
      description: The list as it now is.
      content: {application/json: {schema: {$ref: "#/components/schemas/ListStatus"}}}
    Table:
      description: The table as it now is.
      content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}
    Connector:
      description: The connector as it now is. Each secret is shown as (hidden).
      content: {application/json: {schema: {$ref: "#/components/schemas/Connector"}}}
    Stream:
      description: The stream as it now is.
      content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}
    Tokens:
      description: No secret is among these.
      content:
        application/json:
          schema:
            type: object
            required: [tokens]
            properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}
    Deletion:
      description: The rule answers for no window that ends from effective_at on.
      content:
        application/json:
          schema:
            type: object
            required: [name, version, effective_at]
            properties: {name: {type: string}, version: {type: integer}, effective_at: {type: integer}}
    Problem:
      description: An RFC 9457 document. After 429 or 503, try again once Retry-After has passed.
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, detail]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              detail: {type: string}
              line: {type: integer}
              column: {type: integer}
              reason: {type: string}
              hint: {type: string}
              current: {type: string}
              version: {type: integer, description: Of the list that a site has searched.}
              changed_at: {type: integer}
  schemas:
    Token:
      type: object
      required: [id, user, role]
      properties:
        id: {type: string}
        user: {type: string}
        role: {type: string}
        site: {type: string}
        added_at: {type: integer, description: A token of the deployment file has none.}
        revoked_at: {type: integer}
        token: {type: string}
    Case:
      type: object
      required: [id, key, status, assignee, etag, opened_at, alerts, rules]
      properties:
        id: {type: integer}
        key: {type: string}
        status: {enum: [open, fraud, false_alarm]}
        assignee: {type: [string, "null"]}
        etag: {type: string, description: "It changes with each edit, comment, alert and revision."}
        opened_at: {type: integer}
        edited_at: {type: integer}
        alerts: {type: integer}
        rules: {type: array, items: {type: object, properties: {name: {type: string}, alerts: {type: integer}}}}
        last_end: {type: integer, description: The latest window end among its alerts.}
        probability: {type: number, description: The highest among its alerts.}
        severity: {enum: [low, medium, high, critical], description: The highest among its alerts.}
    CaseAlert:
      type: object
      required: [rule, version, end, probability]
      properties:
        rule: {type: string}
        version: {type: integer}
        end: {type: integer}
        probability: {type: number}
        offset: {type: integer, description: "Of the alert or its last revision, unless the log no longer has that."}
    CaseEdit:
      type: object
      required: [at, by]
      properties:
        at: {type: integer}
        by: {type: string}
        status: {enum: [open, fraud, false_alarm]}
        assignee: {type: [string, "null"]}
        comment: {type: string}
        list: {type: string, description: The list that the key was put on.}
    CaseTally:
      type: object
      required: [open, fraud, false_alarm, precision]
      properties:
        name: {type: string}
        open: {type: integer}
        fraud: {type: integer}
        false_alarm: {type: integer}
        precision: {type: [number, "null"], description: The share of the closed cases that were fraud.}
        rules: {type: array, items: {$ref: "#/components/schemas/CaseTally"}}
    Backtest:
      type: object
      required: [id, rule, status, percent, elapsed_ms, since, until, as_of]
      properties:
        id: {type: string}
        rule: {type: string}
        status: {enum: [running, done, stopped, cancelled, failed]}
        reason: {type: string, description: Why it has stopped or failed.}
        percent: {type: integer}
        elapsed_ms: {type: integer}
        since: {type: integer}
        until: {type: integer}
        as_of: {type: integer, description: Only the events count that were saved by then.}
        result:
          type: object
          description: Left out until some keys are judged.
          properties:
            alerts: {type: integer, description: "Like every count of alerts or keys, it is scaled up from key_share."}
            keys: {type: integer, description: How many have an alert.}
            listed: {type: integer, description: How many of the alerts can be read.}
            thresholds:
              type: array
              items:
                type: object
                properties:
                  of: {type: string}
                  points:
                    type: array
                    items: {type: object, properties: {value: {type: number}, alerts: {type: integer}, current: {type: boolean}}}
            exact: {type: boolean, description: "Whether it has every key, site and event."}
            key_share: {type: number, description: The random share of the keys that were judged.}
            from: {type: integer, description: The later of since and the earliest event.}
            kept_from: {type: integer, description: Events from before then are missing from windows that reach back so far.}
            events: {type: integer}
            sites: {type: integer}
            unheard: {$ref: "#/components/schemas/Names"}
            skipped: {type: integer, description: How many keys were too large to judge.}
            skipped_keys: {$ref: "#/components/schemas/Names"}
            warnings: {type: array, items: {type: string}, description: "Tests that nothing passes, and equal times that may have decided a pattern."}
            live_bytes_per_second: {type: number, description: A rough estimate of what the rule would send.}
            central_bytes_per_second: {type: number, description: The same if all its relevant events were sent.}
            backtest_bytes: {type: integer}
    ListStatus:
      type: object
      required: [name, version]
      properties:
        name: {type: string}
        version: {type: integer, description: It is 0 until the list is first filled.}
        changed_at: {type: integer}
        size: {type: integer, description: Only on a coordinator.}
        rules: {type: array, items: {type: string}, description: Only on a coordinator. The rules that test it or add to it.}
        lacking: {type: array, items: {type: string}, description: Only on a coordinator. The sites that lack the latest version.}
        holding_lost_changes: {type: array, items: {type: string}, description: The sites that use changes which a restored log has lost.}
        seq: {type: integer, description: Only on a site. The first event that is tested against this version.}
        versions:
          description: "Only on a site. The versions of the events that it holds, the oldest first."
          type: array
          items: {type: object, properties: {version: {type: integer}, changed_at: {type: integer}, seq: {type: integer}}}
        entries: {type: array, items: {$ref: "#/components/schemas/ListEntry"}}
        next: {type: string, description: "The after of the next page, if there may be one."}
    ListEntry:
      type: object
      required: [entry]
      properties:
        entry: {type: string}
        version: {type: integer, description: "The version that last put it, or at a site the one in use."}
        rule: {type: string, description: The rule whose alert last put it.}
        changed_at: {type: integer}
        reason: {type: string}
        expires_at: {type: integer}
    Connector:
      type: object
      required: [name, changed_at, from_file, settings]
      properties:
        name: {type: string}
        changed_at: {type: integer}
        from_file: {type: boolean, description: "It was taken over from a node.json, and has not been put since."}
        settings: {$ref: "#/components/schemas/ConnectorSettings"}
    ConnectorSettings:
      type: object
      description: A webhook needs url. The others need client and topic, and a source also site, stream and deadLetters.
      required: [type]
      properties:
        type: {enum: [webhook, kafka-alerts, kafka-source]}
        url: {type: string}
        token: {type: string}
        authority: {type: string, description: "In PEM, the certificates that the receiver's must be signed by."}
        from: {enum: [now, oldest]}
        atOnce: {type: integer, minimum: 1, maximum: 64, description: How many records of different keys may be on their way.}
        rules: {$ref: "#/components/schemas/Names"}
        minSeverity: {type: string}
        client: {type: object, properties: {}, additionalProperties: {type: string}, description: Kafka's own properties.}
        topic: {type: string}
        site: {type: string}
        stream: {type: string}
        deadLetters: {type: string}
        rename: {type: object, properties: {}, additionalProperties: {type: string}}
        registry:
          type: object
          description: The schema registry, for Avro and Protobuf.
          required: [url]
          properties: {url: {type: string}, token: {type: string}, authority: {type: string}}
        timeUnit: {type: string}
        timeFormat: {type: string}
        timeZone: {type: string}
    ActionResult: {enum: [added, extended, present, limit, list_unavailable, list_full, invalid_key, removed, restored]}
    Action:
      type: object
      description: What the rule's THEN has done with an alert's key. Revisions and shadows have none.
      required: [list, acted, result]
      properties:
        list: {type: string}
        acted: {type: boolean}
        result: {$ref: "#/components/schemas/ActionResult"}
        reason: {type: string, description: Why it has not acted.}
        expires_at: {type: integer}
        list_version: {type: integer, description: A version that has the entry.}
    RuleAction:
      type: object
      description: A rule's THEN, and what all its versions have done.
      required: [list, at_most_per_hour, added_in_last_hour, not_acted]
      properties:
        list: {type: string}
        for_ms: {type: integer}
        at_most_per_hour: {type: integer}
        added_in_last_hour: {type: integer}
        not_acted: {type: integer, description: How many of its alerts have not acted.}
        last_not_acted:
          type: object
          properties:
            at: {type: integer}
            key: {type: string}
            result: {$ref: "#/components/schemas/ActionResult"}
            reason: {type: string}
    Table:
      allOf:
        - $ref: "#/components/schemas/ListStatus"
        - type: object
          properties:
            text: {type: string, description: Its CREATE TABLE. The answer to a change of rows lacks it.}
            rows: {type: array, items: {type: object}}
            notes: {type: array, items: {type: string}, description: What there is to know of how an upload was read.}
    Names: {type: array, items: {type: string}}
    Streams:
      type: object
      required: [streams]
      properties:
        now: {type: integer, description: Cluster time. Only a coordinator gives it.}
        streams: {type: array, items: {$ref: "#/components/schemas/Stream"}}
        tables: {type: array, items: {type: string}, description: "The CREATE TABLE of each table, if there are any."}
    Stream:
      type: object
      required: [name, version, text, columns]
      properties:
        name: {type: string}
        version: {type: integer, description: The number of columns. It can only rise.}
        text: {type: string}
        unique: {type: array, items: {type: string}, description: "The columns that identify a record, if any do."}
        late_up_to: {type: integer, description: "How late an event may be, in milliseconds, if that is over an hour."}
        lateness_from: {type: integer, description: "If the lateness was changed while the stream ran: every event that is dated from this instant on has the present one."}
        row_ids: {type: boolean, description: "It is there at a site's member that takes @id and rejects=skip, as all do from feature level 15."}
        columns:
          type: array
          items:
            type: object
            required: [name, type]
            properties:
              name: {type: string}
              type: {enum: [TEXT, INT, BOOLEAN, DECIMAL, UNCERTAIN_BOOLEAN, UNCERTAIN_TEXT, UNCERTAIN_INT]}
              precision: {type: integer, description: The most digits of a DECIMAL.}
              scale: {type: integer, description: How many of those follow the point.}
              default: {description: What an event without a value gets. It is null for a NULL column.}
    Receipt:
      type: object
      required: [site, first, count, saved_at, shift]
      properties:
        site: {type: string}
        first: {type: integer}
        count: {type: integer, description: The events that were saved. It may be 0.}
        saved_at: {type: integer}
        shift: {type: integer}
        repeats: {type: integer, description: The rows that the site had already. It is there if the stream has UNIQUE or a row has @id.}
        rejected:
          type: array
          description: The bad rows, with rejects=skip.
          items:
            type: object
            required: [line, reason]
            properties: {line: {type: integer}, reason: {type: string}}
    Event:
      type: object
      description: The stream's columns are further properties.
      required: [seq, time]
      properties: {site: {type: string}, seq: {type: integer}, saved_at: {type: integer}, time: {type: integer}}
      additionalProperties: true
    Events:
      type: object
      description: Only a coordinator gives key, unheard, kept_from and rules.
      required: [events]
      properties:
        key: {type: string, description: The value as alerts and cases spell it.}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        next: {type: [integer, string], description: "From a site a number, always. From a coordinator a text, if earlier events follow."}
        unheard: {$ref: "#/components/schemas/Names"}
        kept_from: {type: integer, description: Some site can't give all events from before this instant.}
        rules:
          type: array
          description: On the first page, how the key stands under each rule with this key, by the events of the page.
          items:
            type: object
            required: [name, status, end, probability, unheard, event_count, totals, complete]
            properties:
              name: {type: string}
              status: {enum: [match, clear, pending, unknown]}
              end: {type: integer}
              probability: {type: number}
              unheard: {$ref: "#/components/schemas/Names"}
              event_count: {type: integer}
              totals: {$ref: "#/components/schemas/Totals"}
              complete: {type: boolean, description: "If false, the figures are lower bounds."}
    Records:
      type: object
      required: [records, next]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next: {type: integer}
        seen: {type: string}
    Record:
      type: object
      description: A gap has site, from, until and perhaps rule; an alert or a revision has the others.
      required: [offset, type, raised_at]
      properties:
        offset: {type: integer}
        type: {enum: [alert, revision, gap]}
        shadow: {type: boolean, description: Only in the records of a shadow.}
        severity: {enum: [low, medium, high, critical], description: Only if the version that raised it has one.}
        action: {$ref: "#/components/schemas/Action"}
        raised_at: {type: integer}
        id: {type: string}
        rule: {type: string}
        version: {type: integer}
        key: {type: string}
        end: {type: integer}
        probability: {type: number}
        as_of: {type: integer}
        unheard: {$ref: "#/components/schemas/Names"}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        steps:
          type: array
          description: Parallel to events. Each is null unless the rule is a pattern. Older records lack this and the next three.
          items: {type: [string, "null"]}
        event_count: {type: integer, description: How many events were counted.}
        totals: {$ref: "#/components/schemas/Totals"}
        complete: {type: boolean, description: "If false, the count and the totals are lower bounds."}
        site: {type: string}
        from: {type: integer}
        until: {type: integer}
    Totals:
      type: array
      description: One for each aggregate of the rule.
      items:
        type: object
        required: [of, expected, comparison, bound]
        properties:
          of: {type: string}
          expected: {type: [number, "null"], description: Its mean over all possible worlds. A MIN or MAX of nothing is null.}
          comparison: {enum: [">", ">=", "<", "<="]}
          bound: {type: [number, "null"]}
    Counts:
      type: object
      required: [since, period_ms, rules]
      properties:
        since: {type: integer, description: When the first period begins.}
        period_ms: {type: integer}
        rules:
          type: array
          items:
            type: object
            required: [name, total, counts]
            properties: {name: {type: string}, total: {type: integer}, counts: {type: array, items: {type: integer}}}
    OneAlert:
      type: object
      required: [record, history]
      properties:
        record: {$ref: "#/components/schemas/Record"}
        history:
          type: array
          description: The retained records with the same id, oldest first.
          items: {$ref: "#/components/schemas/Record"}
        window:
          type: object
          description: What to ask for at /v1/streams/{stream}/events, with the record's key as the value.
          required: [stream, column, since, until]
          properties: {stream: {type: string}, column: {type: string}, since: {type: integer}, until: {type: integer}}
    Rise:
      type: object
      required: [text, stream, threshold, complete, steps]
      properties:
        text: {type: string, description: The version of the rule that raised the alert.}
        stream: {type: string}
        threshold: {type: number}
        complete: {type: boolean, description: Whether the evidence accounts for all of the probability.}
        lower_bounds: {type: boolean, description: "Whether each step is a lower bound. Under SETTLE it is only what the evidence so far gives by itself."}
        steps:
          type: array
          items:
            type: object
            properties: {site: {type: string}, seq: {type: integer}, time: {type: integer}, probability: {type: number}}
    Rules:
      type: object
      required: [rules]
      properties:
        rules:
          type: array
          items:
            type: object
            required: [name, status, unreachable, version, text, live_from]
            properties:
              name: {type: string}
              shadow: {type: boolean, description: Only for a shadow.}
              severity: {enum: [low, medium, high, critical]}
              action: {$ref: "#/components/schemas/RuleAction"}
              etag: {type: string, description: "For If-Match. It changes with each put or deletion."}
              status:
                description: The first of these that holds.
                enum: [pending, preparing, lagging, refused, live]
              unreachable: {$ref: "#/components/schemas/Names"}
              version: {type: integer, description: "The version in force, or else the one that is preparing or refused."}
              text: {type: string}
              live_from: {type: [integer, "null"], description: "The first window end that the version in force answers for, if there is one."}
              events_per_second: {type: number, description: "What that version cost at all sites while it was prepared."}
              lag_ms: {type: integer, description: "How far its verdicts are behind. Left out while they are on time."}
              preparing:
                type: object
                required: [version, text, percent]
                properties: {version: {type: integer}, text: {type: string}, severity: {type: string}, percent: {type: integer}}
              refused:
                type: object
                required: [version, text]
                properties: {version: {type: integer}, text: {type: string}, severity: {type: string}}
              reason: {type: string, description: Why that version was refused.}
    Verdict:
      type: object
      required: [status, end, probability, unheard]
      properties:
        status: {enum: [match, clear, pending]}
        end: {type: integer, description: "When the window ends, in cluster time."}
        reason: {$ref: "#/components/schemas/Reason"}
        probability: {type: number}
        unheard: {$ref: "#/components/schemas/Names"}
    Explanation:
      type: object
      required: [rule, filters, words]
      properties:
        rule: {type: string}
        sites: {type: integer}
        filters: {$ref: "#/components/schemas/Names"}
        shares_with: {$ref: "#/components/schemas/Names"}
        columns_sent: {$ref: "#/components/schemas/Names"}
        heaviest_event: {type: number}
        allowance: {type: number}
        first_claim: {type: number}
        words:
          type: array
          items: {type: object, properties: {title: {type: string}, text: {type: string}}}
    Pending:
      type: object
      required: [windows]
      properties:
        complete: {type: boolean, description: "There only if false: a match that waits for no site may be missing."}
        next: {type: string}
        windows:
          type: array
          items:
            type: object
            required: [rule, key, end, at_least, waiting_for]
            properties:
              rule: {type: string}
              key: {type: string}
              end: {type: integer}
              at_least: {type: number}
              reason: {$ref: "#/components/schemas/Reason"}
              waiting_for: {$ref: "#/components/schemas/Names"}
    Reason:
      description: Present if the verdict is pending because this key is costly to evaluate. The probability is then 0.
      enum: [evaluating]
    Costs:
      type: object
      required: [rules, keys]
      properties:
        rules:
          type: array
          items:
            type: object
            required: [name, work_ms, background_keys]
            properties:
              name: {type: string}
              work_ms: {type: integer, description: "Estimated processor time, since each coordinator started."}
              background_keys: {type: integer}
        keys:
          type: array
          description: The 100 that have been in the background longest.
          items:
            type: object
            required: [rule, key, events, since, coordinator]
            properties:
              rule: {type: string}
              key: {type: string}
              events: {type: integer}
              since: {type: integer}
              coordinator: {type: string}
    Upgrade:
      type: object
      required: [seen_by, level, newest_level, nodes]
      properties:
        seen_by: {type: string}
        level: {type: integer, description: The cluster's feature level.}
        newest_level: {type: integer, description: The highest that this coordinator's build has.}
        obstacle: {type: string, description: What must be done before the level can be raised.}
        nodes:
          type: array
          items:
            type: object
            required: [name, group, state]
            properties:
              name: {type: string}
              group: {type: string}
              state: {enum: [ready, not_ready, no_answer]}
              build: {type: string, description: This and the levels are absent if they are not known.}
              level: {type: integer, description: The level that the node has learned.}
              newest_level: {type: integer}
    Nodes:
      type: object
      required: [seen_by, nodes]
      properties:
        seen_by: {type: string}
        nodes:
          type: array
          items:
            type: object
            required: [name, role, group, state, detail, note]
            properties:
              name: {type: string}
              role: {enum: [site, coordinator]}
              group: {type: string, description: "The node's site, or coordinators."}
              state: {enum: [ready, not_ready, no_answer]}
              detail: {type: string, description: Why it is not ready or needs attention.}
              note: {type: string, description: What is worth knowing and needs no attention.}
    Standby:
      type: object
      required: [active, state, detail, joining]
      properties:
        active: {type: string, description: The team that evaluates keys.}
        state: {enum: [warm, copying, behind, short_handed, missing, "off"], description: 'It is "off" with one team, and below feature level 15.'}
        detail: {type: string, description: The state in words.}
        team: {type: string, description: "The standby, if there is one."}
        shards: {type: integer, description: How many of the 64 it holds.}
        behind_ms: {type: integer, description: "How far it is behind the active team, rounded down to half a second."}
        joining: {type: array, items: {type: string}, description: "The members of those two teams that run, but have yet to take their shards."}
    Overview:
      type: object
      required: [active, standby, records, sites, traffic]
      properties:
        active: {type: string, description: The location of the coordinators that evaluate keys.}
        standby: {$ref: "#/components/schemas/Standby"}
        records: {type: integer, description: The length of the alert log.}
        sites:
          type: array
          items:
            type: object
            required: [name, reachable]
            properties:
              name: {type: string}
              reachable: {type: boolean}
              lag_ms: {type: integer}
              clock_offset_ms: {type: integer}
              events_per_minute: {type: integer}
              bytes_per_minute: {type: integer}
              central_bytes_per_minute: {type: integer}
        traffic:
          type: array
          items:
            type: object
            properties:
              time: {type: integer}
              events_per_minute: {type: integer}
              bytes_per_minute: {type: integer}
              central_bytes_per_minute: {type: integer}
