# Bug: TypeScript types generated from the OpenAPI document refused filters and attributes

Status: fixed

**How it showed:** openapi-typescript 7.13 made `Filter` and `Attributes` `Record<string, never>`, so the documented search failed with TS2322.

**Cause:** Both schemas were a bare `type: object`. JSON Schema allows any property then, but that generator takes it for an empty object.

**Fix:** Both are maps of any value, so they have `additionalProperties`.

**Test:** `clients/typescript/tests/openapi.test.ts` generates the types from a running node and compiles a search and a write. It had 8 errors before the fix.
