openapi: 3.1.0
info:
  title: dfamin
  version: "1"
  description: The HTTPS API of every node. Each request is safe to repeat, on any node. See api.md.
security:
  - bearer: []
paths:
  /:
    get:
      operationId: get_status_page
      security: &read_access [{bearer: []}, {basic: []}]
      parameters:
        - {name: job, in: query, description: The job to show in detail., schema: {type: string}}
      responses:
        "200": {description: The status page., content: {text/html: {}}}
        default: &error {$ref: "#/components/responses/Error"}
  /status.css:
    get:
      operationId: get_style_sheet
      security: *read_access
      responses:
        "200": {description: The style sheet of the status page., content: {text/css: {}}}
        default: *error
  /status.js:
    get:
      operationId: get_script
      security: *read_access
      responses:
        "200": {description: The script that refreshes the status page., content: {text/javascript: {}}}
        default: *error
  /healthz:
    get:
      operationId: get_health
      description: Needs no token.
      security: []
      responses:
        "200": {description: The node has a quorum and serves jobs., content: {text/plain: {}}}
        "503": {description: "It has no quorum, drains, is joining, is on standby or is removed.", content: {text/plain: {}}}
        default: *error
  /metrics:
    get:
      operationId: get_metrics
      security: *read_access
      responses:
        "200": {description: This node's metrics in the Prometheus format., content: {text/plain: {}}}
        default: *error
  /v1/cluster:
    get:
      operationId: get_cluster_status
      security: *read_access
      responses:
        "200":
          description: This node's view of the cluster. Needs no quorum.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        default: *error
  /v1/jobs:
    get:
      operationId: list_jobs
      security: *read_access
      responses:
        "200":
          description: All jobs in order of creation, without `blocks_by_round` and `workers`.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Status"}}}}
        default: *error
  /v1/jobs/{name}:
    parameters: &job_path [{$ref: "#/components/parameters/Name"}]
    get:
      operationId: get_status
      security: *read_access
      responses: &status_responses
        "200": {$ref: "#/components/responses/Status"}
        default: *error
    delete:
      operationId: delete_job
      description: Stops the job and frees its name and storage. Succeeds if there is no such job.
      parameters: [{$ref: "#/components/parameters/OptionalJobId"}]
      responses: &empty_responses
        "200": {description: Done., content: {application/json: {schema: {type: object, maxProperties: 0}}}}
        default: *error
  /v1/fragments:
    delete:
      operationId: delete_fragments
      description: Frees the storage of a job that has no record, for good. Fails with 409 if a job has this ID.
      parameters: [{$ref: "#/components/parameters/JobId"}]
      responses: *empty_responses
  /v1/jobs/{name}/wait:
    parameters: *job_path
    get:
      operationId: wait_for_status
      description: Answers once the job's revision exceeds `revision`, or after `timeout_ms`.
      security: *read_access
      parameters:
        - {name: revision, in: query, required: true, schema: &uint64 {type: integer, minimum: 0}}
        - name: timeout_ms
          in: query
          description: Values above the default have no further effect.
          schema: {type: integer, minimum: 0, maximum: 18446744073709551615, default: 5000}
      responses: *status_responses
  /v1/jobs/{name}/create:
    parameters: *job_path
    post:
      operationId: create_job
      description: >-
        Creates a job that accepts uploads only with its `job_id`, which the client draws at random, in place of an
        unsealed one. Changes nothing if that job exists. Fails with 404 if it was deleted or replaced, and with 409
        if the name belongs to a sealed job.
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - name: replaced_job_id
          in: query
          description: >-
            The request fails with 409 instead of replacing any other job; 0 allows none. Send the current ID, so
            that a delayed request cannot replace a later job.
          schema: *uint64
      responses: *status_responses
  /v1/jobs/{name}/checks:
    parameters: *job_path
    post:
      operationId: check_parts
      description: >-
        Compares headers with the job's parts, and records a contradiction as `refused_input`. Never creates a job.
        Fails with 400 if the job `requires_job_id` and the request has none, as `begin_upload` does.
      parameters: [{$ref: "#/components/parameters/OptionalJobId"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PartCheck"}}}
      responses:
        "200":
          description: What the job has of these parts.
          content: {application/json: {schema: {$ref: "#/components/schemas/PartCheckResult"}}}
        default: *error
  /v1/jobs/{name}/uploads:
    parameters: *job_path
    post:
      operationId: begin_upload
      description: Begins or resumes the upload of one part. Without a `job_id`, creates the job if the name is free.
      parameters:
        - {$ref: "#/components/parameters/OptionalJobId"}
        - name: checked
          in: query
          required: true
          description: States that the client calls `check_parts`. Clients before 0.4.0 omit it, and get 400.
          schema: {const: 1}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Part"}}}
      responses:
        "200":
          description: The job's ID, and what is already stored of the part.
          content: {application/json: {schema: {$ref: "#/components/schemas/UploadSession"}}}
        default: *error
  /v1/jobs/{name}/segments:
    parameters: *job_path
    post:
      operationId: store_segment
      description: >-
        Checks and durably stores compressed rows, as `dfamin upload` encodes them. The query has the header
        of their part and their transition checksum.
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - name: state_count
          in: query
          required: true
          schema: &stateNumber {type: integer, minimum: 0, maximum: 2199023255551}
        - name: symbol_count
          in: query
          required: true
          schema: &uint32 {type: integer, minimum: 0, maximum: 4294967295}
        - {name: start_state, in: query, required: true, schema: *stateNumber}
        - {name: first_state, in: query, required: true, schema: *stateNumber}
        - {name: row_count, in: query, required: true, schema: *stateNumber}
        - {name: checksum, in: query, required: true, schema: *uint64}
        - {name: start_id, in: query, description: "Only for a shard file, whose `checksum` is ignored.", schema: *uint64}
        - {name: flags, in: query, description: Of a shard file., schema: {enum: [0, 1]}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The rows are durable.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: *error
  /v1/jobs/{name}/parts:
    parameters: *job_path
    get:
      operationId: list_parts
      description: Fails with 400 if the response would have more than 65,536 parts.
      security: *read_access
      parameters:
        - {name: first_state, in: query, description: Omits the parts that begin before it., schema: *stateNumber}
        - {name: limit, in: query, description: The most parts to return., schema: *uint32}
      responses:
        "200":
          description: The finished parts in ascending order. Empty if there is no such job.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Part"}}}}
        default: *error
    post:
      operationId: finish_parts
      description: >-
        Adds parts to the job's input. The receipts of each must have each of its states once. Parts that the job
        has are compared instead, and a difference is recorded as `refused_input`.
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - name: digest
          in: query
          description: The sum of the rows' terms of the digest.
          schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}
        - name: symbol_hash
          in: query
          description: The parts have the names that `store_symbols` stored under this hash. Without parts, a created job only compares them.
          schema: &symbol_hash {type: string, pattern: "^[0-9a-f]{64}$"}
        - name: result_digest
          in: query
          description: From the footer of `.dfz` parts. Parts with another one are refused.
          schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}
        - name: submission
          in: query
          description: >-
            With 1, nothing is added unless the job then passes the checks of `submit_job` for its input, with the
            next three parameters. Otherwise the request fails with 400.
          schema: {enum: [0, 1], default: 0}
        - name: current_client
          in: query
          description: >-
            With 1, the client sends `result_digest` and `submission` whenever they apply. Otherwise a submission may have to confirm the parts or tables.
            It also gets 410 instead of 422 or 503 if data that it has sent is unreadable, and then sends that again.
          schema: {enum: [0, 1], default: 0}
        - {name: has_job_id, in: query, description: 1 if the submission has a `job_id`., schema: {enum: [0, 1], default: 0}}
        - {name: expect_input_digest, in: query, schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}}
        - {name: expect_symbol_hash, in: query, schema: {type: string, pattern: "^([0-9a-f]{64})?$"}}
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/FinishedPart"}}}
      responses: *empty_responses
  /v1/jobs/{name}/symbols:
    parameters:
      - {$ref: "#/components/parameters/Name"}
      - {$ref: "#/components/parameters/JobId"}
    get:
      operationId: get_symbols
      security: *read_access
      responses:
        "200":
          description: The job's symbol names and tables. Both fields are empty if it has none.
          content:
            application/json:
              schema: {type: object, required: [hash, content], additionalProperties: {type: string}}
        default: *error
    post:
      operationId: store_symbols
      description: Stores symbol names and tables in Base64, as `dfamin upload` encodes them, for `finish_parts` or `submit_job`.
      parameters: [{name: hash, in: query, required: true, schema: *symbol_hash}]
      requestBody: {required: true, content: {text/plain: {}}}
      responses: *empty_responses
  /v1/jobs/{name}/refusals:
    parameters: *job_path
    post:
      operationId: record_refusal
      description: >-
        Records why an upload or a submission has failed. The status shows a different input as
        `refused_input`, and any other refusal as the `reason` of an uploading job.
      parameters:
        - {name: job_id, in: query, required: true, schema: *uint64}
        - name: submission
          in: query
          description: >-
            1 makes a sealed job show the reason too. With a `job_id` of 0, it also creates an empty job for it if
            the name is free.
          schema: &flag {enum: [0, 1], default: 0}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [is_different_input, reason]
              properties: {is_different_input: {type: boolean}, reason: {type: string}}
      responses: *empty_responses
  /v1/jobs/{name}/submit:
    parameters: *job_path
    post:
      operationId: submit_job
      description: >-
        Seals and queues the job. Success means that the job is accepted. Even for a sealed job, the request fails
        with 400 unless it has `expect_input_digest` or the `job_id` of `create_job`. A refusal becomes the `reason`.
      parameters:
        - {$ref: "#/components/parameters/OptionalJobId"}
        - {name: observed_job_id, in: query, description: "As `job_id`, but it never identifies the input.", schema: *uint64}
        - {name: workers, in: query, description: Computing nodes; 0 is automatic., schema: *uint32}
        - {name: jumps, in: query, schema: {enum: [auto, "off", forced], default: auto}}
        - {name: id_bits, in: query, description: The bits of a state in the engine; 64 is for tests., schema: {enum: [32, 64], default: 32}}
        - name: priority
          in: query
          description: A job runs before those of lower priority, and takes their nodes.
          schema: {type: integer, format: int32, default: 0}
        - {name: change_priority, in: query, description: "If 1, `priority` also applies to a queued or stalled job that is already sealed.", schema: {enum: [0, 1], default: 0}}
        - name: expect_input_digest
          in: query
          description: >-
            The request fails with 400 unless the input has this digest. Without it, the request fails with
            409 if the job has a `refused_input`. With `is_digest_ambiguous`, it also needs `job_id` or
            `expect_symbol_hash`, and with `has_digest_collision` the former.
          schema: {type: string, pattern: "^[0-9a-fA-F]{16}$"}
        - name: expect_symbol_hash
          in: query
          description: >-
            The request fails with 400 unless the job's symbol names have this hash, which is empty for none.
            That is the default, unless `job_id` identifies the input and the job lacks `is_digest_ambiguous`.
            With its `job_id`, a created job that has none adopts those of `store_symbols` when it is sealed.
          schema: {type: string, pattern: "^([0-9a-f]{64})?$"}
      responses: *status_responses
  /v1/jobs/{name}/cancel:
    parameters: *job_path
    post:
      operationId: cancel_job
      description: A job that has already ended keeps its state.
      parameters: [{$ref: "#/components/parameters/OptionalJobId"}]
      responses: *status_responses
  /v1/jobs/{name}/rows:
    parameters: &result_parameters
      - {$ref: "#/components/parameters/Name"}
      - {$ref: "#/components/parameters/JobId"}
      - {name: first_state, in: query, required: true, schema: *stateNumber}
      - {name: end_state, in: query, required: true, schema: *stateNumber}
      - name: piece_version
        in: query
        schema: {type: integer, default: 1}
        description: The latest version of pieces that the client reads. The node converts later ones, except for a job of shard files.
    get:
      operationId: read_rows
      description: Reads rows of a complete job's minimal automaton.
      security: *read_access
      responses: &result_responses
        "200":
          description: >-
            Compressed pieces, as `dfamin download` decodes them, from the one that contains `first_state`
            until `end_state` is covered or they have a few MiB.
          content: {application/octet-stream: {}}
        default: *error
  /v1/jobs/{name}/state-map:
    parameters: *result_parameters
    get:
      operationId: read_state_map
      description: Reads the output states of a range of a complete job's input states.
      security: *read_access
      responses: *result_responses
  /v1/jobs/{name}/state-ids:
    parameters: *result_parameters
    get:
      operationId: read_state_ids
      description: Reads the IDs that the shard files of a complete job give to a range of its `id_count` states.
      security: *read_access
      responses: *result_responses
  /v1/jobs/{name}/label-table:
    parameters: *result_parameters
    get:
      operationId: read_label_table
      description: Reads the rules of a range of the `label_count` labels of such a job. Label 1 is at position 0.
      security: *read_access
      responses: *result_responses
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: The `token` of client.toml.}
    basic: {type: http, scheme: basic, description: Any user name; the token is the password. Read-only.}
  parameters:
    Name:
      name: name
      in: path
      required: true
      schema: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$"}
    JobId: {name: job_id, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 9007199254740991}}
    OptionalJobId:
      name: job_id
      in: query
      description: If not 0, the request does not affect another job of the same name.
      schema: *uint64
  responses:
    Status:
      description: The job's current status.
      content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
    Error:
      description: The request failed. api.md lists the status codes.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties: {error: {type: string}}
  schemas:
    Part:
      type: object
      additionalProperties: false
      required: [shape, first_state, row_count]
      properties:
        shape:
          type: object
          additionalProperties: false
          required: [state_count, symbol_count, start_state]
          properties: {state_count: *stateNumber, symbol_count: *uint32, start_state: *stateNumber}
        first_state: *stateNumber
        row_count: *stateNumber
        shard_shape:
          description: Only for a shard file, which is the row `shard_index` of `shard_count` states with `start_state` 0.
          type: object
          additionalProperties: false
          required: [symbol_count, shard_count, start_id, allows_missing_transitions]
          properties:
            {symbol_count: *uint32, shard_count: *uint32, start_id: *uint64, allows_missing_transitions: {type: boolean}}
    PartCheck:
      type: object
      additionalProperties: false
      required: [parts]
      properties:
        scope: &ignored {deprecated: true, description: Ignored. Nodes of 0.4.0 require it.}
        revision: *ignored
        parts: {description: In ascending order., type: array, maxItems: 128, items: {$ref: "#/components/schemas/Part"}}
    PartCheckResult:
      type: object
      additionalProperties: false
      required: [job_id, is_sealed, part_count, symbol_hash, is_stored, conflict]
      properties:
        job_id: {type: integer, description: 0 if the name is free.}
        is_sealed: {type: boolean}
        part_count: {type: integer, description: "Of an uploading job, if the request has parts."}
        symbol_hash: {type: string}
        is_stored: {type: array, items: {type: boolean}, description: For each part before the first contradicting one.}
        revision: {const: 0, deprecated: true, description: Clients of 0.4.0 require it.}
        is_outdated: {const: false, deprecated: true, description: Clients of 0.4.0 require it.}
        has_unknown_symbols: {type: boolean, description: The job has neither names nor `records_symbol_names`.}
        unreadable_parts:
          description: The finished parts or groups that overlap those of the request, and that only a part of the same range replaces.
          type: array
          items: {$ref: "#/components/schemas/Part"}
        has_unreadable_symbols: {type: boolean, description: "Of an uploading job, if the request has parts. `store_symbols` replaces them."}
        piece_version: {type: integer, description: The latest version of pieces that the node reads; 1 if absent.}
        protocol_version: {type: integer, description: "2 if the node checks `submission` and `result_digest`, and a seal adopts tables; absent before 0.6.0."}
        conflict: {type: string, description: "Why that part is refused, or empty."}
    Receipt:
      type: object
      additionalProperties: false
      required: [first_state, end_state, digest, hash, token]
      properties:
        first_state: *stateNumber
        end_state: *stateNumber
        digest: *uint64
        hash: &uint128 {type: array, items: *uint64, minItems: 2, maxItems: 2}
        token: {type: string, description: "Empty if the job is sealed, and so has stored nothing."}
    UploadSession:
      type: object
      additionalProperties: false
      required: [job_id, is_stored, receipts, hash_key]
      properties:
        job_id: *uint64
        is_stored: {type: boolean, description: Only the part's hash remains to be compared.}
        hash_key: *uint128
        digest_formula: &digest_formula {enum: [1, 2], description: "Of the digests of this job: see upgrades.md."}
        receipts: &receipts {type: array, items: {$ref: "#/components/schemas/Receipt"}}
    FinishedPart:
      type: object
      additionalProperties: false
      required: [range, checksum, hash, receipts, members]
      properties:
        range: {$ref: "#/components/schemas/Part"}
        checksum: *uint64
        hash: *uint128
        receipts: *receipts
        digest_share: {description: Only for a shard file., allOf: [*uint64]}
        ids: {type: string, description: "Only for a shard file: a sketch of its IDs, in Base64."}
        members:
          description: Empty, or the adjacent small parts that were sent as this one.
          type: array
          maxItems: 256
          items: {type: object, required: [row_count, hash], properties: {row_count: *stateNumber, hash: *uint128}}
    PerNode:
      description: A quantity over the computing nodes.
      type: object
      additionalProperties: false
      required: [mean, max]
      properties: {mean: {type: number}, max: {type: number}}
    Status:
      description: Times are Unix seconds. The fields of the result are null until the job is complete.
      type: object
      additionalProperties: false
      required: [name, job_id, revision, state, reason, phase, round, committed_round, digest]
      properties:
        name: {type: string}
        job_id: {type: integer, description: Differs between jobs that had the same name.}
        revision:
          type: integer
          description: Increases with each change of the status.
        state: {enum: [uploading, queued, running, stalled, complete, failed, cancelled]}
        reason:
          description: "Explains `stalled`, `failed`, `data_status`, and a refused command while `uploading`."
          type: [string, "null"]
        refused_input: {type: [string, "null"], description: Why the job last refused a different input.}
        exceeds_cluster_memory:
          description: The job is stalled because it needs more memory than all nodes have together. It resumes when memory is added.
          type: boolean
        refused_submission:
          description: Why the latest submission of a sealed job was refused. Also the `reason`, if it has no other.
          type: [string, "null"]
        is_digest_ambiguous: {type: boolean, description: A refused input may have the job's own digest.}
        has_digest_collision: {type: boolean, description: "Such an input may have other rows, so even the full digest may be the job's."}
        requires_job_id: {type: boolean, description: "`create_job` made the job, so its ID identifies its input."}
        digest_formula: *digest_formula
        id_bits: {enum: [32, 64], description: The bits of a state in the engine.}
        records_symbol_names: {type: boolean, description: False if a client before 0.4.0 created the job.}
        data_status:
          description: Set if some of the input, or of a complete job's result, cannot be read.
          enum: [unreachable, lost, null]
        phase: {enum: [grouping, load, reachability, index, rounds, output, verification, done, null]}
        step:
          description: The position within the phase, while the job computes. Names may change between releases.
          type: [object, "null"]
          additionalProperties: false
          properties:
            name: {type: [string, "null"]}
            fraction: {type: [number, "null"], description: "From 0 to 1, if the length of the step is known."}
            seconds_left: {type: [number, "null"]}
            exchange_count: {type: integer, description: A lower bound on the exchanges between nodes in this step.}
        phase_seconds:
          description: Also has `upload`, `queue` and, after a fault, `outage`. The sum is `elapsed_seconds`.
          type: object
          additionalProperties: {type: number}
        elapsed_seconds: {type: number, description: "From `created_at` to `finished_at`, or to now."}
        seconds_left: {type: [number, "null"], description: An estimate for the whole job.}
        reference_job: {type: [string, "null"], description: The earlier job with which the estimate compares.}
        last_progress_at: {type: [number, "null"], description: "Of the last step, exchange or uploaded segment."}
        last_checkpoint_at: {type: [number, "null"]}
        uploaded_state_count: {type: integer, description: "Only while the job is uploading, and not in lists."}
        finished_state_count:
          type: integer
          description: Those of `uploaded_state_count` in finished parts. At `state_count`, the job can be submitted.
        shard_count: {type: [integer, "null"], description: "Null unless the input is shard files. Its `state_count` is 0 until they are grouped."}
        finished_shard_count: {type: integer, description: For shard files instead of `finished_state_count`.}
        id_count: {type: [integer, "null"], description: "Of grouped shard files: the states without an added dead state."}
        label_count: {type: [integer, "null"], description: "Of grouped shard files: the distinct rule sets."}
        state_id_digest: {type: [string, "null"], description: "Of a complete job of shard files, which `download` checks. Null if release 0.5.0 completed it."}
        label_table_digest: {type: [string, "null"], description: Likewise for its label table.}
        has_invalid_input: {type: boolean, description: The job has failed for a conflict or a missing transition.}
        phase_bytes_sent: {type: object, additionalProperties: {$ref: "#/components/schemas/PerNode"}}
        round: {type: integer, description: Refinement rounds executed.}
        committed_round: {type: integer, description: Never decreases within an attempt.}
        attempt: {type: integer, description: "1, unless a verification failed or a checkpoint was discarded."}
        recovery_count: {type: integer}
        recoveries:
          type: array
          items:
            type: object
            required: [resumed_from_round]
            properties:
              resumed_from_round: {type: integer}
              phase: {type: string}
              cause: {type: string}
              time: {type: number}
        state_count: {type: integer, description: Of the input.}
        symbol_count: {type: integer}
        reached_state_count: {type: [integer, "null"], description: "So far, during the phase reachability."}
        block_count: {type: integer}
        blocks_by_round:
          description: Samples of [round, block_count].
          type: array
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
        numbering_digest: &digest {type: [string, "null"], pattern: "^[0-9a-f]{16}$"}
        priority: {type: integer}
        queue_position: {type: [integer, "null"], description: "Of a queued job; 1 gets nodes first."}
        worker_count: {type: integer}
        workers: {type: array, items: {type: integer}, description: Node IDs.}
        slow_nodes:
          description: Workers for which the others wait, or that get far less processor time or bandwidth.
          type: array
          items: {type: integer}
        node_delays:
          description: Up to 8 nodes for which the other workers kept waiting, the longest wait first. It outlasts the job's end.
          type: array
          items:
            type: object
            additionalProperties: false
            required: [node, seconds]
            properties: {node: {type: integer}, seconds: {type: number}}
        excluded_nodes:
          description: Nodes that the job has lost, or that it avoids after a fault.
          type: array
          items: {type: integer}
        bytes_sent: {$ref: "#/components/schemas/PerNode"}
        peak_memory_bytes: {$ref: "#/components/schemas/PerNode"}
        input_digest: *digest
        reachable_state_count: {type: [integer, "null"], description: "Of the input, once the job is complete."}
        version: {type: [string, "null"], description: The release that verified the result.}
        input_bytes: {type: integer, description: "Compressed, before erasure coding."}
        created_at: {type: number}
        submitted_at: {type: [number, "null"]}
        finished_at: {type: [number, "null"]}
        minimal_state_count: {type: [integer, "null"]}
        minimal_start_state: {type: [integer, "null"]}
        digest: *digest
    Cluster:
      type: object
      required: [coordinator, connected, nodes]
      properties:
        coordinator: {type: [integer, "null"]}
        connected: {type: boolean, description: "The node has a quorum of the voters and of the members. If not, no node is `healthy`."}
        version: {type: string, description: The program version that the cluster runs.}
        fully_redundant: {type: boolean, description: All stored data survives each tolerated loss. Otherwise `problems` says why.}
        problems: {type: array, items: {type: string}, description: "Each says what is wrong, and what to do."}
        unreadable_jobs:
          description: Null without a quorum.
          type: [array, "null"]
          items:
            type: object
            properties: {name: {type: string}, data_status: {enum: [unreachable, lost]}}
        nodes:
          type: array
          items:
            type: object
            required: [id, healthy]
            properties:
              id: {type: integer}
              healthy: {type: boolean, description: The node holds its lease and is neither removed nor `joining`. Only `state` says whether it replies.}
              state:
                description: The records of a `joining` node count in no majority yet. A `silent` node did not reply in time. A `down` node has lost its lease.
                enum: [healthy, joining, silent, down, never-started, no-quorum, standby, removed]
              version: {type: string, description: "Of the program, when the node last registered. Absent if unknown."}
              has_lease: {type: boolean, description: "The node is registered, even if it is removed or on standby."}
              standby: {type: boolean, description: The node runs another version than the cluster.}
              removed: {type: boolean}
              retired: {type: boolean, description: "The node has stayed down, and counts in no majority until it returns."}
              voter: {type: boolean, description: The node runs an etcd member.}
              job: {type: string, description: The job for which the node computes. Absent if there is none.}
              host: {type: string}
              zone: {type: string}
              thread_count: {type: integer}
              cpu_load: {type: number, description: Cores in use.}
              resident_bytes: {type: integer}
              memory_limit_bytes: {type: integer}
              free_disk_bytes: {type: integer}
              stored_bytes: {type: integer}
              disk_full: {type: boolean}
              fully_redundant: {type: boolean}
              missing_fragment_count: {type: integer}
              unrecoverable_fragment_count: {type: integer}
