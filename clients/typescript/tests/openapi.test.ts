import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { TestCluster } from "./harness.js";

const PROGRAM = `
import type { components } from "./api";
type Schemas = components["schemas"];

export const search: Schemas["SearchRequest"] = {
  vector: [1, 0, 0],
  k: 10,
  filter: { team: "billing", created: { $gte: 17 } },
  token: ["A", "B"],
};
export const write: Schemas["WriteRequest"] = {
  upserts: [{ id: "a", vector: [1, 0, 0], attributes: { team: "billing", tags: ["urgent"] } }],
  updates: [{ id: "b", attributes: { status: null } }],
  delete_if: { ids: ["c"], filter: { team: "sales" } },
  delete_filter: { status: "spam" },
  request_id: "01a31b7e-5c00-7d3a-9b1e-6f0c2a4d8e57",
};
export const attributes: Schemas["Hit"]["attributes"] = { team: "billing" };
`;

test("types generated from the OpenAPI document accept filters and attributes", async (context) => {
  const cluster = await TestCluster.start({ replicaCount: 1 });
  context.after(() => cluster.stop());
  const directory = mkdtempSync(join(tmpdir(), "tidegate-openapi-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const response = await fetch(`${cluster.urls[0]}/openapi.json`);
  writeFileSync(join(directory, "openapi.json"), await response.text());
  writeFileSync(join(directory, "program.ts"), PROGRAM);
  for (const [tool, ...flags] of [
    ["openapi-typescript", "openapi.json", "--output", "api.ts"],
    ["tsc", "--strict", "--noEmit", "--lib", "ES2022", "program.ts"],
  ]) {
    const path = fileURLToPath(new URL(`../../node_modules/.bin/${tool}`, import.meta.url));
    const { status, stdout, stderr } = spawnSync(path, flags, { cwd: directory, encoding: "utf8" });
    assert.equal(status, 0, stdout + stderr);
  }
});
