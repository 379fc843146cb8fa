# Searches right after a bulk load

## Problem

A replica share that started 2 s after a load of 3M × 64 rows refused 17,000 searches in its first 10 s, at 26b0dbc9 on an idle machine. The
[scheduler](../serving/scheduler.md) was the suspect, but is not the cause. During a load the calibrator had 5% of a core, so the load ended with a model of 256 samples
from an index of 72% of the size. Its limit was divided by 3.1 for the first and by 1.4 for the second. A search then scanned 40,000 entries instead of 18,000.

The `index-pool` threads are idle once the load has ended. They take twice the CPU of 0.2.0 during it, which is the price of [regional training](regional-training.md): 26 s against 12.

## Options

Traces of six data sets were replayed in NumPy: 3M × 64 and 400,000 × 128 topics, MPNet, text-like rows, and clusters of 25 and of 12 rows.
*Work* is that of on-topic searches on the first set, where a precise model needs 4.6. *Misses* are those of the worst kind of query there.

| Model of 256 samples | Work | Misses | Kept |
|---|--:|--:|---|
| The present margin | 10.3 | 1.4% | Yes |
| A margin of 1.6 instead of 3.1 | 6.7 | 2.7% | No. A recall test of off-topic queries under `dot` then failed. |
| No margin | 4.4 | 4.4% | No |
| No margin, and weights drawn toward those of the other data sets | 5.3 | 5.2% | No |
| Those weights alone | 2.6 | 14.5% | No |

We had expected a prior to replace most samples. Models do not transfer. With 3,600 samples, hinges and products of the features gained nothing either.
Drawing the prediction of a recall under 0.5 toward that of the mean halved such searches on small clusters, and cost up to 7% more on text.

So the margins stay, and the samples come sooner:

| Change | Effect, in one pair of runs on an idle EPYC |
|---|---|
| A load is sampled at the full rate, 0.08 core for each core up to 0.4 | The first window took 2.4 cores instead of 3.4, and refused nothing. The load took 26.3 s instead of 25.5. |
| Under many searches, a third of the cores sample, up to four | At 1M × 768 text-like rows and half of a share on 8 threads, refused searches fell from 58,000 to 10,000. They were 196,000 before both changes. |

**At 768 dimensions the first window still fails.** A sample costs over 25 ms there, and the model is precise after 20 to 30 s. The reference searches of off-topic samples
are probably the largest part: at 64 dimensions they cost five times those of stored rows. That node then took 3.4 cores. Later windows failed on writes, with three replicas on one disk.
