openapi: 3.1.0
info:
  title: Stripecast head-end API
  version: "1"
  description: |
    Any head-end answers any call and forwards it to a group's owner where needed. Retry a call that fails with the code
    `unavailable` or `timeout`, preferably on another head-end. Ids are 16 hexadecimal digits. A request body is a JSON
    object of at most 1 MiB and 32 levels. An `admin` token is valid for every call.

    Omit a field or query parameter that has no value. One that is null, empty or repeated gets status 400, and so does a
    boolean other than `true` or `false`.

    What has `x-internal` is only for the gateways, the CLI and the viewer library. Generate a client without it, as
    `examples/backend` does.
servers:
  - url: http://127.0.0.1:7401
paths:
  /healthz:
    get:
      operationId: checkHealth
      summary: Check that the head-end has read the cluster's records since its start
      security: []
      responses:
        "200": {description: Ready. It stays ready while etcd is down.}
        "503": {description: Not ready.}
  /metrics:
    get:
      operationId: getMetrics
      summary: Read the Prometheus metrics
      security: []
      responses:
        "200": {description: The text exposition format.}
  /v1/urls:
    post:
      operationId: signUrl
      summary: Sign a link for HLS, DASH and web players
      security: [{backend: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                title: {type: string, description: Required unless all_titles is true.}
                all_titles: {type: boolean, default: false, description: Permits the whole catalog. It excludes title.}
                account: {type: string, description: Stored with the link's streams. A link resumes only its account's.}
                max_streams: {type: integer, description: The account's oldest active streams beyond it are revoked once the new viewer has connected. 0 is no limit.}
                expires_in_s: {type: number, default: 86400, exclusiveMinimum: 0, maximum: 2592000}
                cdn: {type: boolean, default: false, description: "The link's media is for [a CDN](cdn.md), which may store it for all viewers."}
                download: {type: boolean, default: false, description: "The link's streams use only spare capacity, and no `max_streams` counts them. It excludes `cdn` and `max_streams`."}
                end_unix_s: {type: integer, description: "If not 0, the link and its playbacks end then, even while they play."}
                max_height: {type: integer, description: "If not 0, its playbacks get no higher picture, in pixels. A title with interleaved tracks is then refused."}
      responses:
        "200":
          description: Paths that are valid on every gateway. The last two require a title.
          content:
            application/json:
              schema:
                type: object
                properties:
                  link_id: {type: string}
                  page_path: {type: string}
                  link_path: {type: string}
                  hls_path: {type: string}
                  dash_path: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/urls/{link_id}:
    parameters: [{name: link_id, in: path, required: true, schema: {type: string}}]
    delete:
      operationId: revokeUrl
      summary: Revoke a signed URL, the streams that it started and those that it resumed last
      description: >-
        It survives a loss of etcd. During a partition it takes effect in the available groups and fails with
        `unavailable`; repeat it until it succeeds.
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/StreamList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revocations:
    get:
      operationId: exportRevocations
      summary: List all revocations of URLs and accounts, for a backup
      security: [{ingest: []}]
      responses:
        "200":
          description: The revocations of the last 34 days
          content: {application/json: {schema: {$ref: "#/components/schemas/RevocationList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restoreRevocations
      summary: Restore revocations from a backup, and end the streams that they cover
      security: [{admin: []}]
      description: >-
        Fails with 409 if `cluster_id` is another cluster's. It needs every group, unless the available ones lack none
        of the revocations.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/RevocationList"}}}
      responses:
        "200":
          description: The number of revocations that a group lacked
          content: {application/json: {schema: {type: object, properties: {restored_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/positions:
    get:
      operationId: exportPositions
      x-internal: true
      summary: Read one page of the records of all streams, for `stripecast backup`
      security: [{admin: []}]
      parameters:
        - {name: cursor, in: query, description: The previous page's `next_cursor`, schema: {type: integer}}
      responses:
        "200":
          description: A page. Start again if `groups` differs from the previous page's.
          content:
            application/json:
              schema:
                type: object
                properties:
                  batch: {type: string, description: A serialized `PositionBatch` in Base64}
                  next_cursor: {type: integer, description: 0 after the last page}
                  groups: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: restorePositions
      x-internal: true
      summary: Store such records as stopped streams of the titles with the same names, for `stripecast restore`
      description: A stream that the cluster has keeps its state. Send each record with both values of `is_for_shards`.
      security: [{admin: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [batch, import_id, is_for_shards]
              properties:
                batch: {type: string}
                import_id: {type: integer, description: A random number that all requests of one restore share}
                is_for_shards: {type: boolean, description: Store the copies of the account shards instead}
      responses:
        "200":
          description: The number of records whose title exists and that have not expired
          content: {application/json: {schema: {type: object, properties: {restored_count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/url-checks:
    post:
      operationId: checkUrl
      x-internal: true
      summary: Check a URL's claims for revocation, as a gateway does before each playback
      description: >-
        Fails with 403 if the URL was revoked, or its title is outside its availability window.
      security: [{backend: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                link_id: {type: string}
                account: {type: string}
                title: {type: string}
                signed_unix_ms: {type: integer}
                expiry_unix_s: {type: integer}
                max_streams: {type: integer}
      responses:
        "200": {description: Not revoked.}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/streams:
    parameters: [{name: account, in: path, required: true, schema: {type: string}}]
    get:
      operationId: listAccountStreams
      summary: List an account's active streams
      description: >-
        Fails with `unavailable` unless a read quorum of every group answers. A loss of etcd loses nothing.
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/StreamList"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeAccount
      summary: Revoke an account's streams and the URLs signed for it so far
      parameters:
        - name: revocation_unix_ms
          in: query
          description: From `revocation-time`, at most 32 days ago. A delayed or repeated request then revokes nothing that was issued after the first.
          schema: {type: integer, format: int64}
      description: >-
        It survives a loss of etcd. During a partition it takes effect in the available groups and fails with
        `unavailable`; repeat it until it succeeds.
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/StreamList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/revocation-time:
    parameters: [{name: account, in: path, required: true, schema: {type: string}}]
    get:
      operationId: getRevocationTime
      summary: Choose the time for an account's next revocation
      security: [{backend: []}]
      responses:
        "200":
          description: A time that covers every URL and stream of the account so far.
          content: {application/json: {schema: {type: object, properties: {revocation_unix_ms: {type: integer, format: int64}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts/{account}/positions:
    parameters: [{name: account, in: path, required: true, schema: {type: string}}]
    get:
      operationId: listAccountPositions
      summary: List an account's latest stream of each title
      description: >-
        Fails with `unavailable` unless a read quorum of every group answers. A loss of etcd loses nothing.
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/StreamList"}
        default: {$ref: "#/components/responses/Error"}
  /v1/viewings:
    get:
      operationId: listViewings
      summary: List the [viewing record](rights-and-reports.md) of each stream that has played on the given days
      description: Fails with `unavailable` if a record might be missing.
      security: [{backend: []}]
      parameters:
        - {name: from, in: query, description: "The first day, in UTC. By default, and at the earliest, 31 days ago.", schema: {type: string, format: date}}
        - {name: to, in: query, description: The last day; by default today., schema: {type: string, format: date}}
        - {name: title, in: query, description: Only this title. It may be deleted., schema: {type: string}}
        - {name: account, in: query, description: Only this account., schema: {type: string}}
        - {name: after, in: query, allowEmptyValue: true, description: The previous page's `next_after`., schema: {type: string}}
      responses:
        "200":
          description: About 10,000 records at most, in no particular order.
          content:
            application/json:
              schema:
                type: object
                properties:
                  viewings: {type: array, items: {$ref: "#/components/schemas/Viewing"}}
                  next_after: {type: string, description: Empty on the last page.}
        default: {$ref: "#/components/responses/Error"}
  /v1/viewing-totals:
    get:
      operationId: listViewingTotals
      summary: Sum the viewing records by period and title
      description: It reads every record, and fails with `unavailable` if one might be missing.
      security: [{backend: []}]
      parameters:
        - {name: from, in: query, description: "The first day, in UTC. By default, and at the earliest, 31 days ago.", schema: {type: string, format: date}}
        - {name: to, in: query, description: The last day; by default today., schema: {type: string, format: date}}
        - {name: title, in: query, description: Only this title. It may be deleted., schema: {type: string}}
        - {name: account, in: query, description: Only this account., schema: {type: string}}
        - {name: period, in: query, schema: {enum: [day, month, range], default: range}}
        - {name: format, in: query, schema: {enum: [json, csv], default: json}}
      responses:
        "200":
          description: The rows, ordered by period and title.
          content:
            application/json:
              schema:
                type: object
                properties:
                  totals: {type: array, items: {$ref: "#/components/schemas/ViewingTotal"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams:
    post:
      operationId: admitViewer
      summary: Admit a viewer
      description: A refusal is a 503 with the code `resource_exhausted` and `retry_after_s`.
      security: [{backend: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AdmitRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream_id}:
    parameters: [{$ref: "#/components/parameters/StreamId"}]
    get:
      operationId: getStream
      summary: Look up a stream's position and state
      parameters: [{name: allow_stale_position, in: query, description: As for a resume., schema: {type: boolean}}]
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeStream
      summary: Revoke a stream
      description: Evicts its viewer. Later resumes and renewals fail with 403; the position stays readable. It fails with 503 while an unavailable group may still serve one of the stream's tickets.
      security: [{backend: []}]
      responses:
        "200": {$ref: "#/components/responses/Stream"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream_id}/resume:
    parameters: [{$ref: "#/components/parameters/StreamId"}]
    post:
      operationId: resumeStream
      summary: Continue a stream at its position and evict its previous viewer
      description: It can be refused only if the stream's reservation has ended.
      security: [{backend: []}]
      requestBody:
        description: With it, a repetition gets the same grant, and a request that is delayed past another viewer's start or its own viewer's stop fails with 409.
        content:
          application/json:
            schema:
              type: object
              properties:
                client_id: {type: string, description: 16 random hexadecimal digits for each start of the client.}
                sequence: {type: integer, description: Different for each resume of that client.}
                viewer_epoch: {type: integer, description: From a lookup of the stream just before.}
                is_adaptive: {type: boolean, description: As for an admission. A new reservation starts from the highest rendition.}
                delivery: {enum: [push, gateway, direct, cdn], description: "As for an admission. With `direct`, a stream that was admitted with prefix XOR needs a new reservation."}
                has_separate_audio: {x-internal: true, type: boolean, description: As for an admission.}
                needs_any_two_renditions: {x-internal: true, type: boolean, description: As for an admission.}
                link_id: {type: string, description: As for an admission.}
                link_signed_unix_ms: {x-internal: true, type: integer, format: int64, description: As for an admission.}
                max_streams: {type: integer, description: "As for an admission. Without it, the stream keeps its limit."}
                age_ms: {type: integer, description: As for an admission.}
                audio: {type: string, description: "As for an admission. Without it, the stream keeps its choice."}
                max_link_streams: {x-internal: true, type: integer, description: As for an admission.}
                max_rendition: {x-internal: true, type: integer, description: The highest rendition that the gateway has capacity for.}
                end_unix_s: {type: integer, description: "As for an admission. Without it, the stream keeps its end; 0 removes that."}
                max_height: {type: integer, description: "As for an admission. Without it, the stream keeps its limit; 0 removes that."}
                allow_stale_position:
                  type: boolean
                  description: If the exact position may be only in a group that is unavailable or abandoned, continues from the copy in the account's shard, which is up to about 30 s older, or from the group to which the stream has moved.
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream_id}/renew:
    parameters: [{$ref: "#/components/parameters/StreamId"}]
    post:
      operationId: renewStream
      summary: Give the current viewer a new ticket
      description: Fails with 403 if another viewer has resumed the stream. `resume_epoch` is from the viewer's grant, and one outside the current viewer's grants gets 403 too.
      security: [{backend: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [resume_epoch]
              properties:
                resume_epoch: {type: integer}
                is_takeover: {x-internal: true, type: boolean, default: false, description: Makes the nodes reject the viewer's earlier tickets.}
                link_signed_unix_ms: {x-internal: true, type: integer, format: int64, description: As for an admission.}
                needs_new_replicas:
                  x-internal: true
                  type: boolean
                  default: false
                  description: Chooses the replicas again, after a grant that lacked a rendition. The stream keeps its reservation if it gets no other.
                report_sequence:
                  x-internal: true
                  type: integer
                  description: >-
                    That of the player's report for which a gateway takes the stream over. If a later one is stored, the
                    request fails with 409 and changes nothing.
                stopped_epoch:
                  x-internal: true
                  type: integer
                  description: >-
                    Keeps a delayed request from restarting a stream. If the stream has stopped with another
                    `resume_epoch`, the request fails with 409. Send 0, and after a 409 the value from a lookup.
                is_stopping:
                  x-internal: true
                  type: boolean
                  default: false
                  description: >-
                    The viewer only stores a final position and closes the stream, so it needs no capacity, and
                    `max_streams` does not count it.
                position_s:
                  type: number
                  description: >-
                    The start of the unit that the viewer is playing. With it, a stream whose group is unavailable
                    moves to another replica.
                position_version:
                  type: object
                  description: Orders `position_s` among the viewer's reports. Without it, `position_s` is the latest.
                  properties: {epoch: {type: integer}, generation: {type: integer}, sequence: {type: integer}}
                link_id: {x-internal: true, type: string, description: As for an admission.}
                max_link_streams: {x-internal: true, type: integer, description: As for an admission. A gateway sends it for a stream that has stopped.}
                has_no_reports:
                  x-internal: true
                  type: boolean
                  default: false
                  description: A gateway sends it in place of `position_s` for a player that reports no position.
      responses:
        "200": {$ref: "#/components/responses/Grant"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the whole cluster
      security: [{admin: []}]
      description: Figures are at most about a second old. It works while etcd is down.
      parameters:
        - name: current
          in: query
          description: Include every change of the groups that was acknowledged before, or fail with 503.
          schema: {type: boolean}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups:
    parameters: [{$ref: "#/components/parameters/Command"}]
    post:
      operationId: formGroups
      summary: Form groups from spares until the cluster has `count` in total
      security: [{admin: []}]
      description: Forms none, and fails with 409, if the spares or their failure domains do not suffice for all,
        or if a later command has removed a group.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [count]
              properties:
                count: {type: integer, minimum: 0}
                group_size: {type: integer, minimum: 3, maximum: 16, description: Of the new groups; by default the head-end's.}
                parity_count: {type: integer, minimum: 1, maximum: 2, description: Likewise. 2 needs a `group_size` of at least 7.}
      responses:
        "200":
          description: The number of groups that the cluster now has.
          content: {application/json: {schema: {type: object, properties: {count: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}:
    parameters: [{$ref: "#/components/parameters/Group"}, {$ref: "#/components/parameters/Command"}]
    delete:
      operationId: removeGroup
      summary: Remove a drained group and make its nodes spares
      security: [{admin: []}]
      description: Fails with 409, and names what remains, until the drain has finished. Repeat it after a 503.
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/abandon:
    parameters: [{$ref: "#/components/parameters/Group"}, {$ref: "#/components/parameters/Command"}]
    post:
      operationId: abandonGroup
      summary: Remove a group whose disks are lost, with its replicas and positions
      security: [{admin: []}]
      description: >-
        Fails with 409 unless at least two of its nodes are unreachable, and with 503 while any of its nodes tells a head-end,
        a spare or a node of another group that it reaches the others.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                readable_slots:
                  type: integer
                  description: >-
                    A bit for each slot whose node has told the client that it reaches the others. The request fails with 409
                    if no head-end reaches one of those nodes.
      responses:
        "200":
          description: The group is abandoned.
          content:
            application/json:
              schema:
                type: object
                properties:
                  message: {type: string}
                  warning: {type: string, description: "Present if its unreachable nodes may have all of its titles."}
        default: {$ref: "#/components/responses/Error"}
  /v1/commands:
    post:
      operationId: takeCommandNumber
      summary: Take a number for the `command` parameter, before the first attempt of a request
      security: [{admin: []}]
      responses:
        "200":
          description: A number above that of every acknowledged command.
          content: {application/json: {schema: {type: object, properties: {command: {type: integer}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/groups/{group}/drain:
    parameters: [{$ref: "#/components/parameters/Group"}, {$ref: "#/components/parameters/Command"}]
    put:
      operationId: startDrain
      summary: Start moving a group's titles and positions to other groups
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelDrain
      summary: Cancel a drain
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}:
    parameters: [{$ref: "#/components/parameters/ServerName"}, {$ref: "#/components/parameters/Command"}]
    delete:
      operationId: retireNode
      summary: Retire a node
      security: [{admin: []}]
      description: Fails with 409 while a group needs its disk. The node can rejoin only with an empty data directory.
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/maintenance:
    parameters: [{$ref: "#/components/parameters/ServerName"}, {$ref: "#/components/parameters/Command"}]
    put:
      operationId: startMaintenance
      summary: Declare a period in which no spare replaces the node
      security: [{admin: []}]
      description: Fails with 409 while another slot of its group is faulty or in maintenance.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [duration_s]
              properties: {duration_s: {type: number, minimum: 1, maximum: 604800}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endMaintenance
      summary: End the maintenance period
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/replace:
    parameters: [{$ref: "#/components/parameters/ServerName"}, {$ref: "#/components/parameters/Command"}]
    post:
      operationId: replaceNode
      summary: Give the node's slot to a spare now
      security: [{admin: []}]
      description: |
        Fails with 409 while another slot of its group is faulty or in maintenance. `force` overrides that, for disks
        that will never return; stripes with two lost units then stay damaged. Even `force` keeps a healthy node that may have
        the last copy of a position: beside three slots that are down or rebuilding, or two in a group of three. Without a suitable spare, the slot goes to
        the node's own new disk, if it has one. It fails with `unavailable`, although it has taken effect, until the new holder or a majority
        of the group has stored the assignment.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {force: {type: boolean, default: false}}}}}
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/headends/{name}:
    parameters: [{$ref: "#/components/parameters/ServerName"}]
    delete:
      operationId: removeHeadend
      summary: Remove a stopped head-end from the status and the metrics
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/gateways/{name}:
    parameters: [{$ref: "#/components/parameters/ServerName"}]
    put:
      operationId: recordGatewayHeartbeat
      x-internal: true
      summary: Record a gateway's heartbeat
      description: Each gateway sends it to each head-end once a second.
      security: [{backend: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                playback_count: &playback_count {type: integer}
                stalled_viewers: &stalled_viewers {type: integer, description: Includes starts and seeks of over 5 s.}
                recent_stall_count: &recent_count {type: integer, description: In the last minute.}
                recent_refusal_count: *recent_count
                capacity_mbit: {type: number, description: The sum of the mean bitrates that the gateway may admit.}
                reserved_mbit: {type: number}
                paused_mbit: &paused_mbit {type: number, description: The part of `reserved_mbit` whose players may send no request for minutes.}
                taken_over_mbit: &taken_over_mbit {type: number, description: The sum of the reservations that this process has taken over from others.}
                limiting_resource: {type: string, description: 'What limits `capacity_mbit`: link, cpu, memory or descriptors.'}
                machine: &server_machine {type: string, description: "The setting `machine`, or else the server's name."}
                instance_id: &instance_id {type: string, description: Different for each start of the process.}
      responses:
        "200":
          description: The heartbeat is recorded.
          content:
            application/json:
              schema:
                type: object
                properties:
                  available_mbit:
                    type: number
                    description: What all gateways may still admit beside the reserve for the loss of one. Absent if no reserve applies.
                  is_limit_known:
                    type: boolean
                    default: true
                    description: If it is false, the head-end has just started, and the gateway keeps its previous limit.
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeGateway
      summary: Remove a stopped gateway from the status
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles:
    get:
      operationId: listTitles
      summary: List or search titles, by default in the byte order of their names
      parameters:
        - {name: after, in: query, allowEmptyValue: true, description: The `next_after` of the previous page., schema: {type: string}}
        - {name: limit, in: query, description: A page also ends at 1 MiB., schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: prepared, in: query, schema: {type: boolean}, description: Only titles that are prepared for an audience.}
        - {name: damaged, in: query, description: List only the damaged titles., schema: {type: boolean}}
        - {name: available, in: query, description: Only titles within their availability windows., schema: {type: boolean}}
        - name: search
          in: query
          allowEmptyValue: true
          schema: {type: string}
          description: >-
            Only names that contain each of these words, whatever their case and accents, in natural order. One request
            examines 100,000 names, so a page may be short or empty and still have a `next_after`.
        - {name: order, in: query, schema: {enum: [natural]}, description: "By Unicode's collation, with numbers by value."}
        - name: brief
          in: query
          schema: {type: boolean}
          description: Each title has only `name`, `version`, `first_version` and its first rendition's `duration_us`.
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: One page.
          content: {application/json: {schema: {$ref: "#/components/schemas/TitlePage"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/chapters:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getTitleChapters
      summary: Get a title's chapters
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: "The chapters. A title without them gets 404; see thumbnails.md."
          content:
            application/json:
              schema:
                type: object
                properties:
                  chapters:
                    type: array
                    items: {type: object, properties: {start_s: {type: number}, end_s: {type: number}, title: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/poster:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getTitlePoster
      summary: Get a title's poster
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: "The poster. A title without one gets 404; see thumbnails.md."
          content:
            application/json:
              schema:
                type: object
                properties:
                  poster_id: {type: string}
                  content_type: {enum: [image/jpeg, image/png, image/webp]}
                  content_base64: {type: string}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/metadata:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getTitleMetadata
      summary: Get the service's own JSON object for a title, byte for byte
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: "The metadata. A title without any gets 404; see thumbnails.md."
          content:
            application/json:
              schema:
                type: object
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getTitle
      summary: Get a title's current version and its replicas
      description: >-
        With `confirmed`, a quorum of nodes first confirms that etcd has not been rolled back. With `cached`, a title that
        the head-end knows is answered from its memory, as for an admission, so it may be outdated.
      parameters:
        - {name: confirmed, in: query, schema: {type: boolean}}
        - {name: cached, in: query, schema: {type: boolean}}
        - {name: replicas, in: query, description: "With false, `replicas` is empty.", schema: {type: boolean, default: true}}
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: The title.
          content: {application/json: {schema: {$ref: "#/components/schemas/TitleLocation"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTitle
      summary: Delete a title; its admitted viewers can finish
      security: [{admin: []}]
      description: With `version`, a repeated call succeeds and leaves a later version in place.
      parameters: [{name: version, in: query, schema: {type: integer, minimum: 1}}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/preparation:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getPreparation
      summary: Get the audience that a title is prepared for, and the progress
      security: [{admin: []}]
      responses:
        "200":
          description: The preparation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Preparation"}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: prepareTitle
      summary: Make and keep the copies and mirror layers for an audience or for redundancy
      security: [{admin: []}]
      parameters: [{$ref: "#/components/parameters/Command"}]
      description: It returns before they are complete. If the audience does not fit, the cluster builds all that helps.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              description: An omitted field keeps its value.
              properties:
                viewers: {type: integer, minimum: 1, maximum: 10000000}
                replicas: {type: integer, minimum: 1, maximum: 1000, description: The least number of groups with a copy.}
      responses:
        "200":
          description: The preparation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Preparation"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endPreparation
      summary: End the preparation, so that the copies and layers follow demand again
      security: [{admin: []}]
      parameters: [{$ref: "#/components/parameters/Command"}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/rights:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    get:
      operationId: getTitleRights
      summary: Get a title's availability window
      security: [{backend: []}, {ingest: []}]
      responses:
        "200": {$ref: "#/components/responses/TitleRights"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setTitleRights
      summary: Set a title's [availability window](rights-and-reports.md)
      description: >-
        The title need not be saved yet, but at most 256 such names can have a window. The window stays with its name
        through replacement and deletion.
      security: [{ingest: []}]
      parameters: [{$ref: "#/components/parameters/Command"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [available_from_unix_s, available_until_unix_s]
              properties:
                available_from_unix_s: {type: integer, description: 0 is no bound.}
                available_until_unix_s: {type: integer, description: 0 is no bound.}
      responses:
        "200": {$ref: "#/components/responses/TitleRights"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/streams:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    delete:
      operationId: revokeTitleStreams
      summary: Revoke all streams that a title has had so far
      description: >-
        Signed URLs can still start new ones. After `unavailable`, the streams of a group that did not answer end when it
        returns.
      security: [{backend: []}]
      parameters: [{$ref: "#/components/parameters/Command"}]
      responses:
        "200": {$ref: "#/components/responses/TitleRights"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs:
    get:
      operationId: listJobs
      summary: List the ingest jobs, from the oldest
      security: [{ingest: []}]
      responses:
        "200":
          description: At most 1,000 jobs.
          content:
            application/json:
              schema:
                type: object
                properties:
                  jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createJob
      summary: Queue an [ingest job](ingest-jobs.md)
      description: Fails with `resource_exhausted` while 1,000 jobs are unfinished.
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [title, sources]
              properties:
                title: {type: string}
                sources: {type: array, items: {type: string}, minItems: 1, maxItems: 32, description: "HTTP or S3 URLs of the renditions or the master, and of subtitle files."}
                encode: {type: boolean, description: Encodes the master into renditions.}
                thumbnails: {type: boolean}
                replace: {type: boolean, description: Publishes a new version of an existing title.}
                webhook_url: {type: string, description: Gets the job when it has ended.}
                max_attempts: {type: integer, minimum: 1, maximum: 10, description: 3 by default.}
                request_id: {type: string, description: A request that repeats it returns the first job.}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}:
    parameters: [{$ref: "#/components/parameters/JobId"}]
    get:
      operationId: getJob
      summary: Get an ingest job
      security: [{ingest: []}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/jobs/{job_id}/cancel:
    parameters: [{$ref: "#/components/parameters/JobId"}]
    post:
      operationId: cancelJob
      summary: Cancel an ingest job
      description: A running job ends when its worker has stopped. One that has ended stays unchanged.
      security: [{ingest: []}]
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/job-leases:
    post:
      operationId: claimJob
      x-internal: true
      summary: Take the next job's ingest or webhook
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lease_id, lease_s]
              properties:
                lease_id: {type: integer, minimum: 1}
                lease_s: {type: integer}
      responses:
        "200":
          description: Empty if nothing is due.
          content:
            application/json:
              schema:
                type: object
                properties:
                  job: {$ref: "#/components/schemas/Job"}
                  request: {type: object, description: The fields of `POST /v1/jobs`.}
        default: {$ref: "#/components/responses/Error"}
  /v1/job-leases/{job_id}/renew:
    parameters: [{$ref: "#/components/parameters/JobId"}]
    post:
      operationId: renewJobLease
      x-internal: true
      summary: Extend a lease, and report progress
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lease_id, lease_s, stage, progress]
              properties:
                lease_id: {type: integer, minimum: 1}
                lease_s: {type: integer}
                stage: {type: string}
                progress: {type: number}
                warnings: {type: array, items: {type: string}, description: All that the attempt has had so far.}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/job-leases/{job_id}/release:
    parameters: [{$ref: "#/components/parameters/JobId"}]
    post:
      operationId: releaseJobLease
      x-internal: true
      summary: End an attempt
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lease_id, outcome]
              properties:
                lease_id: {type: integer, minimum: 1}
                outcome: {type: string, enum: [succeeded, failed, failed_temporarily, stopped]}
                error: {type: string}
                warnings: {type: array, items: {type: string}, description: As for a renewal.}
      responses:
        "200": {$ref: "#/components/responses/Job"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/ingests:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    post:
      operationId: beginIngest
      x-internal: true
      summary: Begin an ingest
      security: [{ingest: []}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BeginIngestRequest"}}}
      responses:
        "200":
          description: Where to write, or the title if it is already saved from the same sources.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestGrant"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/ingests/{ingest_id}:
    parameters: [{$ref: "#/components/parameters/TitleName"}, {$ref: "#/components/parameters/IngestId"}]
    delete:
      operationId: abortIngest
      x-internal: true
      summary: Abort an ingest unless it is published
      security: [{ingest: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/ingests/{ingest_id}/renew:
    parameters: [{$ref: "#/components/parameters/TitleName"}, {$ref: "#/components/parameters/IngestId"}]
    post:
      operationId: renewIngest
      x-internal: true
      summary: Keep an ingest from expiring; call it every 10 s
      security: [{ingest: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/ingests/{ingest_id}/replicas:
    parameters: [{$ref: "#/components/parameters/TitleName"}, {$ref: "#/components/parameters/IngestId"}]
    post:
      operationId: addIngestReplicas
      x-internal: true
      summary: Give an ingest of tracks more replicas
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: {replica_count: {type: integer, maximum: 512, description: The number that it has afterwards.}}
      responses:
        "200":
          description: The grant with all replicas, the new ones last.
          content: {application/json: {schema: {$ref: "#/components/schemas/IngestGrant"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/track-removals:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    post:
      operationId: removeTracks
      summary: Remove tracks from a title; its admitted viewers keep them
      description: >-
        Fails with `failed_precondition` if another request has changed the title since the base, and with `unavailable`
        while a prepared copy would have no video or no audio.
      security: [{ingest: []}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [base_version, base_track_revision, track_ids]
              properties:
                base_version: {type: integer}
                base_track_revision: {type: integer}
                track_ids: {type: array, items: {type: string}}
                renditions:
                  type: array
                  items: {$ref: "#/components/schemas/Rendition"}
                  description: All renditions afterwards. Required if one that stays exports a removed track.
      responses:
        "200":
          description: The version, also for a repeated call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Title"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/confirmation:
    parameters: [{$ref: "#/components/parameters/TitleName"}]
    post:
      operationId: confirmTitle
      summary: Succeed once the nodes have stored the current version and its tracks
      description: >-
        Changes nothing. A lookup also shows a change whose request has failed, and which a loss of etcd can undo.
      security: [{ingest: []}]
      responses:
        "200":
          description: The version that is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/Title"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/titles/{name}/ingests/{ingest_id}/publish:
    parameters: [{$ref: "#/components/parameters/TitleName"}, {$ref: "#/components/parameters/IngestId"}]
    post:
      operationId: publishIngest
      x-internal: true
      summary: Publish an ingest after every slot has synced it
      description: Fails with `failed_precondition` if the ingest has expired or a slot has changed its node.
      security: [{ingest: []}]
      parameters:
        - {name: job_id, in: query, description: "Fails with 403 if this job is cancelled or lacks the lease `lease_id`.", schema: {type: string}}
        - {name: lease_id, in: query, description: Required with `job_id`., schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PublishIngestRequest"}}}
      responses:
        "200":
          description: The version, also for a repeated call.
          content: {application/json: {schema: {$ref: "#/components/schemas/Title"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog:
    get:
      operationId: getCatalogSummary
      summary: Count the titles and the stored bytes
      security: [{backend: []}, {ingest: []}]
      responses:
        "200":
          description: The totals.
          content: {application/json: {schema: {$ref: "#/components/schemas/CatalogSummary"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/rebalance:
    parameters: [{$ref: "#/components/parameters/Command"}]
    post:
      operationId: startRebalance
      summary: Start moving replicas until the groups are equally filled
      security: [{admin: []}]
      responses:
        "200": {$ref: "#/components/responses/Changed"}
        default: {$ref: "#/components/responses/Error"}
  /v1/catalog/restore:
    post:
      operationId: restoreCatalog
      summary: Check that the catalog agrees with the nodes; fails with 503 until it does
      security: [{admin: []}]
      responses:
        "200":
          description: The number of titles, and those that a name conflict has left under their title ids.
          content: {application/json: {schema: {$ref: "#/components/schemas/RestoreReport"}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    backend: {type: http, scheme: bearer, description: "Admits viewers, and reads positions and the catalog."}
    ingest: {type: http, scheme: bearer, description: Saves and exports titles.}
    admin: {type: http, scheme: bearer, description: "Operates the cluster, and has both other roles."}
  parameters:
    Command:
      name: command
      in: query
      description: >-
        From `POST /v1/commands`, and the same in each attempt. The request fails with `failed_precondition` if a later
        command has changed the same setting, or if another request has used the number for it or for any slot. Without it, the request is ordered when a head-end executes it. A request
        whose connection has closed by then is dropped.
      schema: {type: integer}
    TitleName:
      name: name
      in: path
      required: true
      description: 1 to 255 bytes of UTF-8 without control characters, other than `.` and `..`.
      schema: {type: string}
    IngestId: {name: ingest_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    JobId: {name: job_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    StreamId: {name: stream_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{16}$"}}
    Group: {name: group, in: path, required: true, schema: {type: integer, minimum: 0}}
    ServerName: {name: name, in: path, required: true, schema: {type: string}}
  responses:
    Grant:
      description: All that the viewer library needs in order to play.
      content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}
    Stream:
      description: The stream's record.
      content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}
    Job:
      description: The ingest job.
      content: {application/json: {schema: {$ref: "#/components/schemas/Job"}}}
    TitleRights:
      description: The title's availability window. A time of 0 is no bound.
      content:
        application/json:
          schema:
            type: object
            properties:
              name: {type: string}
              available_from_unix_s: {type: integer}
              available_until_unix_s: {type: integer}
              is_saved: {type: boolean, description: False if the name has no title at present.}
              is_deleted: {type: boolean, x-internal: true, description: True if its last title was deleted.}
              deletion:
                x-internal: true
                type: [object, "null"]
                description: The deleted title; null unless is_deleted.
                properties: {title_id: {type: string}, last_version: {type: integer}}
    StreamList:
      description: From the latest start or resume to the earliest.
      content:
        application/json:
          schema:
            type: object
            properties:
              streams:
                type: array
                items: {$ref: "#/components/schemas/Stream"}
    Changed:
      description: The change is committed.
      content: {application/json: {schema: {type: object, properties: {message: {type: string}}}}}
    Error:
      description: |
        400 `invalid_argument`; 401 `unauthenticated`; 403 `permission_denied`; 404 `not_found`; 409 `already_exists`
        or `failed_precondition`; 500 `internal` or `data_loss`; 503 `resource_exhausted` or `unavailable`; 504 `timeout`.
      headers:
        Retry-After: {description: "Seconds, with status 503.", schema: {type: integer}}
      content:
        application/json:
          schema:
            type: object
            properties:
              error:
                type: object
                required: [code, message]
                properties:
                  code: {type: string}
                  message: {type: string}
                  retry_after_s: {type: number}
                  reason:
                    type: string
                    description: >-
                      With `failed_precondition` for a stream. After `superseded_request`, a later request has changed
                      the stream; look it up before you try again.
  schemas:
    Job:
      type: object
      properties:
        job_id: {type: string}
        title: {type: string}
        sources: {type: array, items: {type: string}, description: Without their queries and passwords.}
        state: {type: string, enum: [queued, running, succeeded, failed, cancelled]}
        is_cancel_requested: {type: boolean}
        stage: {type: string, description: "The last reported one: reading, encoding, saving or making thumbnails."}
        progress: {type: number, description: "Of the stage, from 0 to 1."}
        attempt_count: {type: integer}
        error: {type: string, description: Why the last attempt has failed.}
        published_version: {type: integer, description: The version of the title that the job has saved or changed; 0 if it has changed nothing.}
        warnings: {type: array, items: {type: string}, description: "What the ingest has left out or removed; at most 16."}
        webhook_state: {type: string, enum: [none, pending, delivered, failed]}
        webhook_error: {type: string}
        created_unix_s: {type: integer}
        ended_unix_s: {type: integer, description: 0 until the job ends.}
    RevocationList:
      type: object
      properties:
        cluster_id: {type: string}
        revocations:
          type: array
          items:
            type: object
            properties:
              id: {type: string, description: A hash of the account or the link id}
              revocation_unix_ms: {type: integer}
              shard: {type: [integer, "null"], description: "Its account shard. Without one, it is stored in every group."}
    Rendition:
      type: object
      properties:
        manifest_sha256: {type: string}
        sha256: {type: string}
        source_sha256: {type: string}
        duration_us: {type: integer}
        unit_count: {type: integer}
        data_bytes: {type: integer}
        parity_bytes: {x-internal: true, type: integer}
        max_unit_length: {x-internal: true, type: integer}
        allows_look_ahead: {x-internal: true, type: boolean, description: "No two consecutive units last over 4.1 s together."}
        mirror_layer_bytes: {x-internal: true, type: array, items: {type: integer}}
        partial_saving: {x-internal: true, type: number}
        peak_stripe_bits_per_second: {x-internal: true, type: number}
        stripe_bits_per_second_deviation: {x-internal: true, type: number}
        export_tracks:
          type: array
          items: {type: integer}
          description: For a title with tracks, the indexes in `tracks` of those that this rendition exports, the video first.
    Track:
      type: object
      properties:
        track_id: {type: string, description: The first 16 digits of the `manifest_sha256` in `storage`.}
        kind: {enum: [video, audio, subtitles, thumbnails, iframes, chapters, poster, metadata]}
        storage: {oneOf: [{$ref: "#/components/schemas/Rendition"}, {type: "null"}]}
        language: {type: string}
        name: {type: string}
        is_default: {type: boolean}
        boundary_hash: {x-internal: true, type: string, description: Equal for tracks whose units start at the same times.}
        height: {type: integer}
    Title:
      type: object
      properties:
        title_id: {type: string}
        version: {type: integer}
        first_version: {type: integer, description: Earlier versions are of a deleted film with the same name. 0 if unknown.}
        name: {type: string}
        renditions: {type: array, items: {$ref: "#/components/schemas/Rendition"}}
        tracks:
          type: array
          items: {$ref: "#/components/schemas/Track"}
          description: All that the version has had, removed ones too. Empty if the version is interleaved.
        track_revisions:
          type: array
          description: The last one is current.
          items:
            type: object
            properties:
              revision: {type: integer}
              tracks: {type: array, items: {type: integer}, description: Indexes in `tracks`.}
    TitlePage:
      type: object
      properties:
        titles: {type: array, items: {$ref: "#/components/schemas/Title"}}
        next_after: {type: string}
        may_be_incomplete:
          type: boolean
          description: >-
            Only with `damaged`. If etcd was restored from a snapshot, the page may lack later titles of groups that do not
            answer. Other listings fail with 503 in that state.
    Replica:
      type: object
      properties:
        replica_id: {type: string}
        rendition: {type: integer}
        group: {type: integer}
        group_size: {type: integer}
        seed: {x-internal: true, type: string}
        mirror_level: {type: integer}
        has_compact_layers: {x-internal: true, type: boolean}
        track: {type: [integer, "null"], description: "An index in the title's `tracks`, which replaces `rendition`."}
        parity_count: {type: integer, description: 0 means 1.}
    SlotAssignment:
      type: object
      properties:
        node_id: {type: string}
        epoch: {type: integer}
        internal_address: {type: string}
        viewer_address: {type: string}
        public_url: {type: string, description: The origin of the node's unit requests; empty if it has none.}
        node_name: {type: string}
        failure_domain: {type: string}
        needs_rebuild: {type: boolean}
        command: {type: integer, description: The number of the last maintenance or replacement command.}
        request_hash: {x-internal: true, type: string, description: Identifies the request of that command.}
        maintenance_end_unix_s: {type: integer}
        mount_point: {type: string, description: Of the file system that holds the node's data directory.}
        former_holders:
          x-internal: true
          type: array
          description: Replaced nodes whose disks are kept until the slot is rebuilt.
          items:
            type: object
            properties:
              node_id: {type: string}
              is_evicted: {type: boolean}
              is_displaced: {type: boolean}
              was_rebuilding: {type: boolean}
    GroupConfig:
      type: object
      properties:
        group: {type: integer}
        version: {type: integer}
        slots: {type: array, items: {$ref: "#/components/schemas/SlotAssignment"}}
        group_id: {type: string}
        parity_count: {type: integer, description: 0 means 1.}
        reserved_faults: {type: integer, description: "The faults that admission reserves for; 0 means `parity_count`."}
        is_draining: {type: boolean}
        drain_command: {x-internal: true, type: integer, description: The number of the last command that set `is_draining`.}
        file_retention: {x-internal: true, type: [object, "null"], description: Only in the final configuration of an abandoned group.}
        is_adopted: {x-internal: true, type: boolean, description: The configuration was restored from the nodes after a loss of etcd.}
        owner:
          type: object
          properties:
            name: {type: string}
            instance_id: {type: string}
            term: {type: integer}
            rpc_address: {type: string}
            http_address: {type: string}
    ReplicaLocation:
      type: object
      properties:
        replica: {$ref: "#/components/schemas/Replica"}
        group: {$ref: "#/components/schemas/GroupConfig"}
        is_damaged: {type: boolean}
        is_retiring: {type: boolean, description: It serves only the streams that are already admitted.}
    Viewing:
      type: object
      properties:
        stream_id: {type: string}
        account: {type: string}
        title: {type: string}
        title_id: {type: string}
        title_version: {type: integer, description: The one that the stream played last.}
        start_unix_s: {type: integer, description: Of the stream's first viewer.}
        end_unix_s: {type: integer, description: When the stream was last seen playing or changing its state.}
        watched_s: {type: number, description: "On the requested days, over all resumes."}
        estimated_s: {type: number, description: The part of `watched_s` that no player has reported.}
        source: {enum: [reported, estimated]}
        is_active: {type: boolean, description: "The stream has a reservation, so `watched_s` may still rise."}
        is_stale: {type: boolean, description: "The stream's group is unavailable, so what it played after its last copy is missing."}
    ViewingTotal:
      type: object
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        title: {type: string}
        title_id: {type: string}
        stream_count: {type: integer, description: The streams that began in the period.}
        watched_s: {type: number, description: "Played in the period; the sum of the next two."}
        reported_s: {type: number}
        estimated_s: {type: number}
        is_stale: {type: boolean, description: That of one of its records.}
    Preparation:
      type: object
      properties:
        name: {type: string}
        viewers: {type: integer, description: The announced audience; 0 if there is none.}
        replicas: {type: integer, description: The least number of groups with a copy; 0 if none is set.}
        fits: {type: boolean}
        capacity_replicas: {type: integer, description: The readable groups that have a copy once no replica is pending.}
        capacity_viewers:
          type: integer
          description: The viewers that fit beside the present viewers of other titles, once no replica is pending.
        groups: {type: array, items: {type: integer}, description: Those that have or are getting a complete copy.}
        pending_replica_count: {type: integer, description: Replicas that are being copied or mirrored.}
    TitleLocation:
      type: object
      properties:
        title: {$ref: "#/components/schemas/Title"}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaLocation"}}
        awaits_copies:
          type: boolean
          description: >-
            The cluster is completing a prepared copy. The publication of a new version gets `unavailable` meanwhile;
            repeat it afterwards.
    BeginIngestRequest:
      type: object
      properties:
        rendition_count: {type: integer}
        estimated_bytes: {type: integer}
        replace: {type: boolean}
        source_sha256s: {type: array, items: {type: string}}
        excluded_groups: {type: array, items: {type: integer}}
        track_count: {type: integer, maximum: 256, description: "Unless 0, the ingest stores tracks and gets this many replicas."}
        base_version:
          type: integer
          description: >-
            Unless 0, the ingest fails with `failed_precondition` if this version, with `base_track_revision`, is not
            current. It adds tracks to that version, or replaces it if the revision is 0.
        base_track_revision: {type: integer}
        retried_publish:
          type: object
          description: >-
            An earlier attempt whose publish request failed but may have taken effect. The call then returns that
            version, or fails with `failed_precondition` if the title has changed since.
          properties:
            ingest_id: {type: string}
            last_version: {type: integer, description: From the grant of that attempt.}
            manifest_sha256s: {type: array, items: {type: string}}
    IngestGrant:
      type: object
      properties:
        existing_title: {oneOf: [{$ref: "#/components/schemas/Title"}, {type: "null"}]}
        ingest_id: {type: string}
        title_id: {type: string}
        name: {type: string}
        group: {oneOf: [{$ref: "#/components/schemas/GroupConfig"}, {type: "null"}]}
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        last_version: {type: integer, description: The highest version that the title has had.}
    PublishIngestRequest:
      type: object
      properties:
        superseded_version:
          type: integer
          description: A damaged version from the same sources that other content may replace without `replace`.
        renditions: {type: array, items: {$ref: "#/components/schemas/Rendition"}}
        tracks: {type: array, items: {$ref: "#/components/schemas/Track"}}
        track_replica_ids: {type: array, items: {type: string}, description: One for each track. The others are erased.}
        moved_track_ids: {type: array, items: {type: string}, description: "Listed tracks that move to the end of the revision, which makes one the default again."}
        identity: {type: object, x-internal: true, description: "For a restore: the saved title id, version and track revisions."}
    GroupStorage:
      type: object
      properties:
        group: {type: integer}
        replica_count: {type: integer}
        stored_bytes: {type: integer}
        is_draining: {type: boolean}
        down_nodes: {type: array, items: {type: string}}
        drain_obstacle: {type: string, description: Why the group's drain cannot continue; empty if it can.}
    CatalogSummary:
      type: object
      properties:
        title_count: {type: integer}
        damaged_title_count: {type: integer}
        unavailable_title_count: {type: integer, description: The damaged titles that only lack an available group.}
        title_bytes: {type: integer}
        stored_bytes: {type: integer}
        is_rebalancing: {type: boolean}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStorage"}}
    RestoreReport:
      type: object
      properties:
        restored_title_count: {type: integer}
        renamed_titles: {type: array, items: {type: string}}
    AdmitRequest:
      type: object
      required: [title]
      properties:
        title: {type: string}
        rendition: {type: integer, minimum: 0, default: 0}
        title_version: {type: integer, description: Fails with 404 unless this is 0 or the current version.}
        start_s: {type: number, minimum: 0, default: 0}
        account: {type: string, description: An opaque reference of at most 128 bytes. The viewer can read it.}
        max_streams: {type: integer, description: The account's oldest active streams beyond it are revoked once the new viewer has connected. 0 is no limit.}
        link_id: {type: string, description: The signed URL whose revocation ends the stream.}
        link_signed_unix_ms: {x-internal: true, type: integer, format: int64, description: "From that URL's claims. A time in another unit gets 400. Fails with 403 if the URL or its account was revoked since, and with `unavailable` if that is unknown."}
        age_ms: {type: integer, description: "The time since the first attempt, which `max_streams` takes as the stream's start.", maximum: 3600000}
        max_link_streams: {x-internal: true, type: integer, description: "If not 0, the request gets `resource_exhausted` while `link_id` has this many other active streams."}
        end_unix_s: {type: integer, description: "If not 0, the viewer gets no media from then on, and its renewals get 403."}
        max_height: {type: integer, description: "If not 0, the ticket covers no higher picture, in pixels. It fails with 403 if none remains, or if the title's tracks are interleaved."}
        has_start_position: {x-internal: true, type: boolean, description: "A player that reports has asked for `start_s`, so the account's positions count it even if it is 0."}
        allow_stale_position: {type: boolean, description: "As for a resume, for the stream of a repeated `idempotency_key`."}
        admission_id:
          type: string
          description: 16 random hexadecimal digits, the same in each attempt of one request. Their streams count as one. With `idempotency_key`, an attempt after a resume gets 409.
        idempotency_key:
          type: string
          description: At most 128 bytes. The same key, account, title and rendition get the same stream.
        audio: {type: string, description: "The language, name or id of the audio track that a library viewer plays. An unknown one gets 404."}
        has_prefix_xor: {type: boolean, default: false, description: True for the viewer library; it reserves less.}
        is_adaptive:
          type: boolean
          default: false
          description: The ticket also covers the lower renditions. If `rendition` does not fit, the highest that does is admitted.
        delivery:
          enum: [push, gateway, direct, cdn]
          default: push
          description: With `direct`, the ticket permits [unit requests](unit-requests.md). A gateway uses `cdn` for the links of [a CDN](cdn.md). All values but `push` imply `is_adaptive`, which alone selects `gateway`.
        has_separate_audio: {x-internal: true, type: boolean, default: false, description: An adaptive stream also reserves its lowest rendition.}
        needs_any_two_renditions: {x-internal: true, type: boolean, default: false, description: That addition is the second highest rendition instead.}
    Grant:
      type: object
      properties:
        stream_id: {type: string}
        ticket: {type: string, description: Signed; valid for 12 hours.}
        resume_epoch: {type: integer, format: int64}
        group: &viewer_group
          type: object
          properties:
            group: {type: integer}
            version: {type: integer}
            parity_count: {type: integer}
            slots: {type: array, items: {type: object, properties: {viewer_address: {type: string}, public_url: {type: string}}}}
        unavailable_slots: {type: integer, description: A bit for each slot that is suspected or rebuilding.}
        delivery: {enum: [push, gateway, direct, cdn], description: That of the ticket. It is `gateway` in place of `direct` while a node lacks a `public_url`.}
        deferrable_slots: {type: integer, description: A bit for each slot that the first frame is not expected to need.}
        start_s: {type: number}
        bits_per_second: {type: number}
        rendition_count: {type: integer}
        is_paused: {type: boolean, description: The viewer had paused when it got this grant.}
        has_player_report: {x-internal: true, type: boolean, description: The player of a gateway's stream has reported since its start or resume.}
        has_started_download: {x-internal: true, type: boolean, description: That player has fetched a segment and has never reported.}
        has_finished_download: {x-internal: true, type: boolean, description: Its latest video segment was also the last of the title.}
        admission_id: {type: string, description: "That of the admission which started the viewer, or 0 if several processes share it."}
        tracks:
          type: array
          description: For a title that is stored as tracks, those that the ticket covers, in the order of the playlists.
          items:
            type: object
            properties:
              index: {type: integer, description: In the title's `tracks`.}
              track_id: {type: string}
              kind: {enum: [video, audio, subtitles, thumbnails, iframes, chapters, poster, metadata]}
              language: {type: string}
              replica_id: {type: string}
              bits_per_second: {type: number}
        renditions:
          type: array
          description: The renditions that an adaptive ticket covers, from the highest bitrate down.
          items:
            type: object
            properties:
              rendition: {type: integer}
              bits_per_second: {type: number}
              group: *viewer_group
              unavailable_slots: {type: integer}
    Stream:
      type: object
      properties:
        stream_id: {type: string}
        account: {type: string}
        title_id: {type: string}
        title: {type: string}
        title_version: {type: integer}
        rendition: {type: integer}
        group: {type: integer}
        position_s: {type: number, description: The media time at which a resume would start.}
        state: {enum: [playing, paused, stopped, revoked], description: The first two have a reservation.}
        viewer_epoch: {type: integer, description: Rises with each new viewer of the stream.}
        resume_epoch: {type: integer, format: int64, description: That of the stream's latest ticket.}
        is_stale: {type: boolean, description: "The stream's group is unavailable or abandoned, so the other fields may be about 30 s older than its own. Or the stream has moved from such a group, which may have a later report; a lookup then succeeds without `allow_stale_position`."}
        update_unix_s: {type: integer}
    ClusterStatus:
      type: object
      properties:
        cluster_id: {type: string}
        headend: {type: string, description: The head-end that answered.}
        time_unix_s: {type: number}
        is_metadata_available: {type: boolean, description: That head-end can read and write etcd.}
        is_starting: {type: boolean, description: "That head-end has just started or woken from a pause, and awaits the nodes' reports."}
        recent_unavailable_count: {type: integer, description: "The starts and resumes of the last minute that failed because a group or the catalog was unavailable."}
        spare_count: {type: integer}
        damaged_title_count: {type: integer, description: "The titles that `GET /v1/titles?damaged=true` lists."}
        damaged_titles: {type: array, items: {type: string}, description: The names of the first 100 of them.}
        unrestored_groups:
          type: array
          items: {type: integer}
          description: The groups that `groups` lacks, because no majority of their nodes has answered since a loss of etcd.
        gateways:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              state: {enum: [up, down]}
              playback_count: *playback_count
              stalled_viewers: *stalled_viewers
              recent_stall_count: *recent_count
              recent_refusal_count: *recent_count
              capacity_mbit: {type: number, description: The sum of the mean bitrates that the gateway may admit.}
              reserved_mbit: {type: number}
              paused_mbit: *paused_mbit
              taken_over_mbit: *taken_over_mbit
              limiting_resource: {type: string, description: 'What limits `capacity_mbit`: link, cpu, memory or descriptors.'}
              machine: *server_machine
              instance_id: *instance_id
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        machines:
          type: array
          description: The storage machines, sorted by name.
          items:
            type: object
            properties:
              name: {type: string}
              state:
                enum: [up, degraded, down]
                description: It is down if no node answers, and degraded if one is not active, spare or replaced.
              node_count: {type: integer}
              link_mbit: {type: number}
              egress_mbit: {type: number}
              maintenance_remaining_s: {type: [number, "null"], description: The least of its slot holders.}
        groups: {type: array, items: {$ref: "#/components/schemas/GroupStatus"}}
        headends:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              pid: {type: integer}
              instance_id: *instance_id
              machine: *server_machine
              url: {type: string}
              rpc_address: {type: string}
              state: {enum: [up, down]}
              group_count: {type: integer}
        events:
          type: array
          description: The last 200, oldest first. The head-ends keep them in memory for each other; the logs have all of them.
          items:
            type: object
            properties: {time_unix_s: {type: number}, type: {type: string}, message: {type: string}}
    NodeStatus:
      type: object
      properties:
        name: {type: string}
        node_id: {type: string, description: Changes when the data directory is emptied.}
        group: {type: [integer, "null"]}
        slot: {type: [integer, "null"]}
        state:
          enum: [active, rebuilding, suspected, disk_failed, down, spare, replaced, orphaned]
          description: See failure-handling.md.
        pid: {type: [integer, "null"], description: Of the last process that registered.}
        instance_id: {type: [string, "null"], description: Different for each start of the process; null while it is down.}
        machine: {type: string, description: The node's own name if it has no machine file.}
        disk: {type: [string, "null"], description: The disk's name in the machine file.}
        data_directory: {type: string}
        failure_domain: {type: string}
        internal_address: {type: string}
        viewer_address: {type: string}
        public_url: {type: string, description: The origin of the node's unit requests; empty if it has none.}
        http_address: {type: string}
        link_mbit: {type: number}
        egress_mbit: {type: number}
        link_load: {type: number, description: egress_mbit over link_mbit. It exceeds 1 while the node borrows from its machine.}
        subscription_count: {type: integer}
        requesting_stream_count: {type: integer, description: Streams that have just sent unit requests to the node.}
        reconstructions_per_second: {type: number}
        active_chain_count: {type: integer}
        min_slack_s: {type: [number, "null"]}
        total_bytes: {type: integer}
        free_bytes: {type: integer}
        stored_bytes: {type: integer}
        maintenance_remaining_s: {type: [number, "null"]}
        rebuild:
          type: [object, "null"]
          properties:
            done_bytes: {type: integer}
            total_bytes: {type: integer}
            mbit: {type: number}
            remaining_s: {type: [number, "null"]}
            is_blocked: {type: boolean, description: "It makes no progress because another slot is faulty, or because of `error`."}
            error: {type: [string, "null"], description: Why the copy of a peer's positions has failed for 15 s.}
    GroupStatus:
      type: object
      properties:
        group: {type: integer}
        size: {type: integer}
        version: {type: integer}
        owner: {type: string, description: The name of a head-end.}
        term: {type: integer}
        redundancy: {enum: [full, damaged, rebuilding, degraded, unavailable], description: See failure-handling.md.}
        parity_count: {type: integer}
        reserved_faults: {type: integer, description: The faulty nodes for which admission reserves capacity.}
        tolerable_faults: {type: integer, description: How many more faulty nodes the group survives.}
        damaged_replica_count: {type: integer, description: "Its replicas of current versions that have a lost unit or parity."}
        faulty_slots: {type: array, items: {type: integer}}
        irreplaceable_slots:
          type: array
          items: {type: integer}
          description: Unavailable slots whose records restored nodes need. Only a forced replacement gives them a spare.
        is_draining: {type: boolean}
        has_spare: {type: boolean}
        has_shared_failure_domain: {type: boolean, description: Two of its slots are in one failure domain.}
        node_without_public_url:
          type: [string, "null"]
          description: A slot's holder or a spare that has no `public_url`. While there is one, new playbacks use gateways.
        has_stale_address: {type: boolean, description: Clients are not yet given the new address of a node.}
        is_admitting: {type: boolean}
        admitted_viewers: {type: integer}
        idle_viewers: {type: integer, description: "Those of them that are paused, or have left and still hold a reservation."}
        capacity_viewers: {type: integer, description: An estimate at the current mix of titles; 0 if unavailable or draining.}
        stalled_viewers: *stalled_viewers
        recent_stall_count: *recent_count
        admitted_mbit: {type: number}
        limiting_resource: {type: string, description: "The most loaded resource: link, disk or cpu."}
        cpu_mbit: {type: number, description: What the weakest node sends with all of its CPU time.}
        recent_refusals:
          type: object
          description: The refusals of the last minute, by the resource that was short.
          properties:
            link: {type: integer}
            disk: {type: integer}
            cpu: {type: integer}
            start_rate: {type: integer}
        utilization: {type: number, description: "The reserved share of the most loaded resource, from 0 to 1."}
