/** The types of filters, derived from the type of a collection's attributes. */

import type { Attributes } from "./types.js";

type Scalar = string | number | bigint | boolean | Date;
type Element<T> = T extends readonly (infer E)[] ? NonNullable<E> : NonNullable<T>;

/** The operands that can equal a value of type `T`. A union of literals accepts only its members. */
type Operand<T> = T extends Date
  ? Date | string
  : T extends bigint
    ? number | bigint
    : string extends T
      ? string | Date
      : number extends T
        ? number | bigint
        : Extract<T, Scalar>;

type Bound<T> = T extends string | Date
  ? string | Date
  : T extends number | bigint
    ? number | bigint
    : T extends boolean
      ? boolean
      : never;

/** The conditions on a value of type `T`. All must hold. */
export interface Operators<T> {
  $eq?: Operand<T> | null;
  $ne?: Operand<T> | null;
  $in?: readonly (Operand<T> | null)[];
  $nin?: readonly (Operand<T> | null)[];
  $gt?: Bound<T>;
  $gte?: Bound<T>;
  $lt?: Bound<T>;
  $lte?: Bound<T>;
  $exists?: boolean;
  /** The string has all of these terms, in any letter case. */
  $match?: T extends string ? string : never;
}

type ValueFilter<T> = Operand<T> | null | Operators<T>;

/** Pairs each dotted path of `A` with its value type. Paths of over 4 names are not checked. */
type PathEntry<A, Prefix extends string = "", Depth extends 0[] = []> = Depth["length"] extends 4
  ? [`${Prefix}${string}`, Scalar]
  : A extends Scalar
    ? never
    : string extends keyof A
      ? [`${Prefix}${string}`, Scalar]
      : {
          [K in keyof A & string]: unknown extends A[K]
            ? [`${Prefix}${K}` | `${Prefix}${K}.${string}`, Scalar]
            :
                | [`${Prefix}${K}`, Element<A[K]>]
                | PathEntry<Element<A[K]>, `${Prefix}${K}.`, [...Depth, 0]>;
        }[keyof A & string];

interface Combinators<A> {
  $and?: readonly Filter<A>[];
  $or?: readonly Filter<A>[];
  $not?: Filter<A>;
}

interface UntypedFilter {
  [path: string]: ValueFilter<Scalar> | UntypedFilter | readonly UntypedFilter[] | undefined;
}

/** A MongoDB-style condition on attributes of type `A`. An `undefined` in it is refused. */
export type Filter<A = Attributes> = string extends keyof A
  ? UntypedFilter
  : Combinators<A> & { [E in PathEntry<A> as E[0]]?: ValueFilter<E[1]> };
