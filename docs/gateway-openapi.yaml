openapi: 3.1.0
info:
  title: Stripecast gateway API
  version: "1"
  description: |
    The signed token in a path is the credential of that request, which `security` cannot express. See players.md.

    Omit a field or query parameter that has no value. One that is null, empty or repeated gets status 400. Unknown query
    parameters are ignored.
servers:
  - url: http://127.0.0.1:7420
paths:
  /links/{token}/titles:
    parameters:
      - &token {name: token, in: path, required: true, schema: {type: string}}
      - {name: after, in: query, allowEmptyValue: true, schema: {type: string}, description: The `next_after` of the previous page.}
      - {name: search, in: query, allowEmptyValue: true, schema: {type: string}, description: As for `GET /v1/titles`. A link for one title ignores it.}
      - {name: order, in: query, schema: {enum: [natural]}, description: Likewise.}
    get:
      operationId: listLinkTitles
      summary: List up to 200 of the titles that the link permits
      security: []
      responses:
        "200":
          description: The titles, by name.
          content:
            application/json:
              schema:
                type: object
                properties:
                  account: {type: string}
                  has_more: {type: boolean}
                  next_after: {type: string, description: "Without `search`, the last name of a page that has more."}
                  titles:
                    type: array
                    items:
                      type: object
                      properties:
                        name: {type: string}
                        first_version: {type: integer, description: Lower versions were a deleted title of this name.}
                        duration_s: {type: number}
                        poster_url: {type: [string, "null"], description: Relative to this request.}
        default: &error {$ref: "openapi.yaml#/components/responses/Error"}
  /links/{token}/poster:
    parameters:
      - *token
      - {name: title, in: query, schema: {type: string}, description: Required if the link is for the whole catalog.}
      - {name: id, in: query, schema: {type: string}, description: "From `poster_url`. With it, the gateway may answer from its cache."}
    get:
      operationId: getPoster
      summary: Read a title's poster, without a playback
      security: []
      responses:
        "200": {description: "A JPEG, PNG or WebP image."}
        default: *error
  /links/{token}/playbacks:
    parameters: [*token]
    post:
      operationId: startPlayback
      summary: Admit a playback, or resume a stream
      security: []
      description: |
        A refusal is a 503 with Retry-After. A stream that is revoked, or of another account or title, is a 404.
        After a resume, the stream's earlier playback URLs get 403.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                title: {type: string, description: Required if the link is for the whole catalog.}
                stream_id: {type: string, description: The stream to resume.}
                replaces_revoked_stream:
                  type: boolean
                  description: If that stream is revoked, admit a new one at its position instead of answering 404.
                allow_stale_position:
                  type: boolean
                  description: If the stream's group, or one that it has just left, is unavailable or lost, resume from a position that may be about 30 s older.
                delivery:
                  enum: [gateway, direct]
                  default: gateway
                  description: Only a [loader](loader-protocol.md) may ask for `direct`. Its maps tell whether it got that. A link for a CDN ignores it.
      responses:
        "200":
          description: The playback.
          content:
            application/json:
              schema:
                type: object
                properties:
                  stream_id: {type: string}
                  title_version: {type: integer}
                  position_s: {type: number, description: Where the player should start.}
                  duration_s: {type: number, description: Of the version that this playback has.}
                  long_gops:
                    type: array
                    description: >-
                      The GOPs that are divided into several segments, in any rendition. A browser that starts inside
                      one skips to its end, so start at its `start_s` and play on to the position.
                    items:
                      type: object
                      properties:
                        start_s: {type: number}
                        end_s: {type: number}
                  hidden_start_s:
                    type: number
                    description: >-
                      If not 0, the first keyframe is this long before time 0, where a browser drops it and its GOP.
                      Delay the media by this much to show that GOP.
                  thumbnails_path: {type: [string, "null"], description: "WebVTT with a cue `IMAGE#xywh=X,Y,W,H` for each thumbnail, relative to `url`."}
                  chapters_path: {type: [string, "null"], description: "WebVTT with a cue for each chapter, relative to `url`."}
                  url: {type: string, description: "The playback's directory, relative to this request."}
                  gateways: {type: array, items: {type: string}, description: The gateway's `failover_urls`.}
        default: *error
  /links/{token}/{manifest}:
    parameters:
      - *token
      - &manifest {name: manifest, in: path, required: true, schema: {enum: [master.m3u8, manifest.mpd]}}
    get:
      operationId: getLinkManifest
      summary: Admit a playback of the link's title and read its playlist
      security: []
      description: It lists only the admitted renditions. HEAD admits nothing.
      responses: &manifest_responses
        "200": {description: An HLS master playlist or a DASH MPD.}
        default: *error
  /playbacks/{token}/{manifest}:
    parameters: [*token, *manifest]
    get:
      operationId: getPlaybackManifest
      summary: Read the playlist of an existing playback
      security: []
      responses: *manifest_responses
  /playbacks/{token}/tracks/{track}/{file}:
    parameters:
      - *token
      - {name: track, in: path, required: true, schema: {type: string, examples: [9f86d081884c7d65, 0.1.1]}}
      - {name: file, in: path, required: true, schema: {type: string, examples: [playlist.m3u8, init.mp4, 4-5.m4s, t720000.m4s, cues.vtt, map.json]}}
      - {name: delivery, in: query, description: Reserves the whole rate of a direct playback at this gateway., schema: {enum: [gateway]}}
      - name: CMCD
        in: query
        allowEmptyValue: true
        schema: {type: string, examples: ["bl=21300,bs,pr=1.5,su"]}
        description: Or the headers `CMCD-Request` and `CMCD-Status`. For a video segment, these keys give [a position and waits](players.md#players-with-cmcd).
    get:
      operationId: getTrackFile
      summary: Read a file that a manifest lists, or the [segment map](loader-protocol.md#the-segment-map) of a track
      security: []
      responses: &file_responses
        "200": {description: The file. A segment beyond the reserved rate waits for spare capacity.}
        "206": {description: The part that `Range` names.}
        "304": {description: "`If-None-Match` has the file's `ETag`."}
        "412": {description: "`If-Match` lacks the file's `ETag`."}
        "416": {description: "`Range` starts after the file's end."}
        default: *error
  /playbacks/{token}/previews/{track}/{file}:
    parameters:
      - *token
      - {name: track, in: path, required: true, schema: {type: string, examples: [9f86d081884c7d65]}}
      - {name: file, in: path, required: true, schema: {type: string, examples: [playlist.m3u8, thumbnails.vtt, 0.jpg, header.mp4, 0.mp4, chapters.vtt, chapters.json]}}
    get:
      operationId: getPreviewFile
      summary: Read a file of the [thumbnails, I-frames or chapters](thumbnails.md)
      security: []
      responses: *file_responses
  /playbacks/{token}/{rendition}/{track}/{file}:
    parameters:
      - *token
      - {name: rendition, in: path, required: true, schema: {type: integer}}
      - &track {name: track, in: path, required: true, schema: {type: integer}}
      - {name: file, in: path, required: true, schema: {type: string, examples: [playlist.m3u8, init.mp4, 0.m4s]}}
    get:
      operationId: getRenditionFile
      summary: Read a track's playlist, init segment or media segment
      security: []
      responses: *file_responses
  /playbacks/{token}/subtitles/{track}/{file}:
    parameters: [*token, *track, {name: file, in: path, required: true, schema: {enum: [playlist.m3u8, cues.vtt]}}]
    get:
      operationId: getSubtitleFile
      summary: Read a subtitle track's playlist or cues
      security: []
      responses:
        "200": {description: The file.}
        default: *error
  /playbacks/{token}/position:
    parameters: [*token]
    post:
      operationId: reportPosition
      summary: Report the player's position
      security: []
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [position_s]
              properties:
                position_s: {type: number, minimum: 0, description: More than 60 s after the title's end gets 400.}
                state: {enum: [playing, seeking, stalled, paused, stopped], default: playing}
                sequence:
                  type: integer
                  minimum: 0
                  description: >-
                    Higher in each later report to this URL. Send it in all of them or in none. A report never
                    replaces the position of one with a higher number, however late and on whichever gateway it arrives.
                    It gets 409 instead of opening a closed playback again.
      responses:
        "200":
          description: The playback's stream.
          content: {application/json: {schema: {type: object, properties: {stream_id: {type: string}}}}}
        default: *error
  /cdn/{token}/{track_id}/{file}:
    parameters:
      - *token
      - &track_id {name: track_id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
      - {name: file, in: path, required: true, schema: {type: string, examples: [playlist.m3u8, init.mp4, t720000.m4s]}}
    get:
      operationId: getCdnFile
      summary: Read a file that the manifests of a [CDN playback](cdn.md) list
      security: [{}, {cdnSecret: []}]
      description: Any file but the playlist is immutable, and the same for every token that has its track.
      responses: *file_responses
  /cdn-authorizations/{token}/{track_id}:
    parameters: [*token, *track_id]
    get:
      operationId: authorizeCdnTrack
      summary: Ask whether an edge may serve a track to a playback from its cache
      security: [{}, {cdnSecret: []}]
      description: It also keeps the playback's reservation, or admits its stream again.
      responses:
        "204": {description: "It may, for the `max-age` of `Cache-Control`."}
        "403": {description: "The stream was revoked or resumed, the playback lacks the track or is not for a CDN, or the secret is wrong."}
        default: *error
components:
  securitySchemes:
    cdnSecret: {type: apiKey, in: header, name: Stripecast-CDN-Secret, description: Required if the gateway has `cdn_secrets`.}
