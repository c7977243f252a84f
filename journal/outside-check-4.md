# The fourth check from outside

It runs everything together with [the merged checker](one-checker.md). Its first run aborted all three controllers: `GET /v1/cluster` threw on an attached graph that ran
without a camera.
