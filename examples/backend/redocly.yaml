# openapi-typescript lints both files with these rules, and then generates their types without what has `x-internal`.
apis:
  headend:
    root: ../../docs/openapi.yaml
    x-openapi-ts: { output: build/headend.d.ts }
  gateway:
    root: ../../docs/gateway-openapi.yaml
    x-openapi-ts: { output: build/gateway.d.ts }
extends: [recommended-strict]
rules:
  operation-4xx-response: off # Each operation's `default` response has the errors.
  info-license: off
decorators:
  remove-x-internal: on
