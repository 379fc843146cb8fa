# Hybrid ranking

## Problem

At default settings, a hybrid search must have the row in its top 10 for 95% of the codes, alone or in a sentence, and be no worse than
vectors on other queries.

## Options

They were evaluated outside the server, on the corpora of `benchmarks/text/prepare.py --seed 1`. Cells are the percentage of queries with a relevant
row in the top 10, and in parentheses the mean reciprocal rank. The five sentence templates are model-written.

| Ranking | Bug number | In a sentence | CVE id | Constant in a sentence | Related item | Docstring |
|---|---|---|---|---|---|---|
| Vectors | 1 | 0 | 1 | 36 | 12.2 | 67.1 |
| BM25 | 100 | 26 | 98 | 99 | 17.1 | 62.9 |
| Reciprocal rank fusion, 100 rows each | 100 (0.51) | 12 | 88 (0.15) | 94 | 16.7 | 69.3 |
| Min-max scores, 40 rows each, weight 0.5 | 100 (0.51) | 14 | 98 (0.49) | 98 | 16.5 | 72.1 |
| That with weight 0.7 for a rare code | 100 (1.00) | 24 | 98 (0.98) | 99 | 16.5 | 72.3 |
| That with rare codes counted 3 times instead | 100 (0.51) | 99.7 (0.50) | 100 (0.51) | 100 | 16.5 | 72.1 |
| Weight 0.7, and a code outweighs all other words together | 100 (1.00) | 100 (1.00) | 100 (0.99) | 100 | 16.5 | 72.1 |

The first guess was that fusion loses the codes. But BM25 itself finds a bug number in a sentence for only 26%: several ordinary words
outweigh one rare one. A CVE id survives because its pairs give it several rare terms. So the boost brings the row into the top 10, and the
weight moves it to the top.

Depths of 20, 40 and 100 rows differed by at most 0.4 points. Weights of 0.3 and 0.4 for plain queries were up to 2 points worse than 0.5.

## Decision

Min-max scores of 40 rows, weights 0.5 and 0.7, and a fixed factor of 4 for rare codes. Unlike the last row's rule, a fixed factor lets a long
query overrule a term that only looks like a code. Fusion needs only the two lists, so it reads no further vector, and works on the hits of shards.

The server was then measured with `--seed 2`, which draws other queries from the same changelogs: 100% for every kind of code, 16.5% against
11.7% for related items, and 72.9% against 67.3% for docstrings. Both plain tasks share words between query and row. Paraphrases without
shared words were not measured, and there the text's hits can displace up to about half of the vector's.

A search by `text` alone has no such factor, so that its score for plain words is the standard one.

## Queries whose matches are only common words

In the help-desk example, "bird damaged a wire" ranked a ticket first because it has "a". Scaling makes the best text hit 1, however weak it is. The default weight is
now limited by the *coverage*: the best BM25 score over that of a row with every query term. These figures are from outside the server, with `--seed 3 --rows 30000`.

| Weight without a rare code | Related item | Docstring | The 390 docstrings that share no rare word with their query |
|---|---|---|---|
| 0, vectors alone | 11.7 | 61.1 | 30.3 |
| 0.5 | 16.1 | 66.2 | 25.6 |
| **min(0.5, coverage)** | 15.4 | 66.1 | 26.4 |
| min(0.5, coverage / 1.4) | 15.0 | 66.5 | 27.7 |
| min(0.5, coverage / 2) | 14.3 | 65.9 | 28.2 |

Large corpora nearly always have some row with most of the words, so this matters mainly for small collections and narrow filters. It does not close the gap in the last column.
The server then gave 15.4% and 66.1% on the same corpora, and at least 99.3% for each kind of code.

## A check by someone else

An independent tester (a model) drew 20,647 changelog chunks with a new seed, embedded them with the ONNX form of all-MiniLM-L6-v2, and ran `quality.py` at default settings.
Hybrid searches had the row in their top 10 for 100% of 300 bug numbers, 300 CVE ids and 300 constants, and for 100%, 100% and 99.3% of those in a sentence.
For 1,500 queries without a code they had 16.1%, against 11.5% for vectors alone.

## Whole codes

A user trial then found 21 of 300 CVE ids outside the top 10 of a search by `text` alone. `CVE-2025-0167` has five terms, and short rows with three of them beat a long row with all five.

| Option | Verdict |
|---|---|
| The factor of 4 for rare codes, also without a vector | A row of 20 times the mean length still loses, and the factor would change the score of plain words such as `w123`. |
| A bonus for the code's rarest pair | `2024-01-15` would get the bonus of `2025-01-15`. |
| A bonus for each pair | The common pair `cve-2025` would outweigh the other words of a sentence. |
| **A row with all terms of a code gets the sum of their weights** | Chosen. No row can get as much from the parts, whatever its length. |

The first three were judged by arithmetic, and not built. The rarest pair carries the bonus, so that MaxScore's bounds hold, and the final candidates lose it if they lack another pair.

On 20,553 changelog chunks (`--seed 3`), a search by text alone went from 99.3–99.7% to 100% for CVE ids and constants, alone or in a sentence. Related items stayed at 16.4%.
The price is paid by long queries with incidental codes: 1,500 chunks with a code found another chunk of their entry for 40.3% instead of 41.3%. A bug number is one word and gets no bonus, so it stays at 29% in a sentence.
Hybrid searches get the bonus too, and [the weight of 0.7](../../bugs/excluded-code-displaces-hybrid-hits.md) now needs the code in the best text hit. Their shares were not measured again.
