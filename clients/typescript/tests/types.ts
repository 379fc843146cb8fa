/** Assertions for the compiler. This file is never run. */

import type { Collection, Filter } from "tidegate";

interface Ticket {
  team: "billing" | "sales";
  body: string;
  created: Date;
  orderId: bigint;
  tags?: string[];
  customer?: { id: number; contacts: { email: string }[] };
  parent?: Ticket;
  extra?: Record<string, unknown>;
}

export const validFilters: Filter<Ticket>[] = [
  { team: { $in: ["sales"] }, created: { $gte: "2026-03", $lt: new Date() } },
  { tags: "urgent", orderId: 7, "customer.contacts.email": { $ne: null } },
  { $not: { $or: [{ "parent.parent.team": "sales" }, { "extra.any.path": true }] } },
];

export const invalidFilters: Filter<Ticket>[] = [
  // @ts-expect-error The attribute is misspelled.
  { taem: "sales" },
  // @ts-expect-error The value is not in the union.
  { team: "support" },
  // @ts-expect-error The operand has another type.
  { $and: [{ "customer.id": { $gt: "7" } }] },
  // @ts-expect-error Only strings have terms.
  { orderId: { $match: "7" } },
  // @ts-expect-error The operator does not exist.
  { body: { $regex: "a" } },
];

export async function checkResultTypes(tickets: Collection<Ticket>): Promise<void> {
  const [hit] = (await tickets.search({ id: "a", k: 1 })).hits;
  hit.attributes.created satisfies string;
  // @ts-expect-error A small integer reads back as a number.
  hit.attributes.orderId satisfies bigint;
  const { hits } = await tickets.search({ id: "a", k: 1, includeAttributes: false });
  // @ts-expect-error The attributes were excluded.
  hits[0].attributes.team;
  const [named] = (await tickets.search({ id: "a", k: 1, includeAttributes: ["team"] })).hits;
  named.attributes.team satisfies string;
  // @ts-expect-error The attribute was not listed.
  named.attributes.body;
  // @ts-expect-error The attribute is misspelled.
  await tickets.search({ id: "a", k: 1, groupBy: "taem" });
  // @ts-expect-error A query has either a vector or an id.
  await tickets.search({ id: "a", vector: [1], k: 1 });
  // @ts-expect-error The attributes are required.
  await tickets.upsert([{ id: "a", vector: [1] }]);
  // @ts-expect-error A required attribute cannot be removed.
  await tickets.update([{ id: "a", attributes: { team: null } }]);
  await tickets.update([{ id: "a", attributes: { tags: null } }]);
}
