#!/usr/bin/env python3
"""Embed the lines of a text file with all-MiniLM-L6-v2 and write base.npy and queries.npy.

Blank and repeated lines are skipped. The rest are shuffled, and the queries are held out from
the rows. The model is downloaded from Hugging Face on first use.
"""

import argparse
from pathlib import Path

import numpy as np
import numpy.typing as npt
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Tokenizer
from tqdm import tqdm

MODEL_REPOSITORY = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
MAX_TOKEN_COUNT = 256
BATCH_SIZE = 128


def embed_texts(texts: list[str], thread_count: int) -> npt.NDArray[np.float32]:
    """Return one mean-pooled unit vector for each of `texts`, in the same order."""
    tokenizer = Tokenizer.from_file(hf_hub_download(MODEL_REPOSITORY, "tokenizer.json"))
    tokenizer.enable_truncation(MAX_TOKEN_COUNT)
    tokenizer.enable_padding()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = thread_count
    options.add_session_config_entry("session.intra_op.allow_spinning", "0")
    model_path = hf_hub_download(MODEL_REPOSITORY, "onnx/model.onnx")
    session = onnxruntime.InferenceSession(model_path, options)

    vectors = np.empty((len(texts), DIMENSION), dtype=np.float32)
    # Batches of similar length need little padding.
    order = np.argsort([len(text) for text in texts])
    for start in tqdm(range(0, len(texts), BATCH_SIZE), unit="batch", disable=None):
        rows = order[start : start + BATCH_SIZE]
        encodings = tokenizer.encode_batch([texts[row] for row in rows])
        token_ids = np.array([encoding.ids for encoding in encodings], dtype=np.int64)
        mask = np.array([encoding.attention_mask for encoding in encodings], dtype=np.int64)
        inputs = {
            "input_ids": token_ids,
            "attention_mask": mask,
            "token_type_ids": np.zeros_like(token_ids),
        }
        sums = (session.run(None, inputs)[0] * mask[:, :, None].astype(np.float32)).sum(axis=1)
        vectors[rows] = sums / np.linalg.norm(sums, axis=1, keepdims=True)
    return vectors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("text_file", type=Path, help="UTF-8, one text a line")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--queries", type=int, default=10_000)
    parser.add_argument("--threads", type=int, default=0, help="0 uses all cores")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()

    lines = args.text_file.read_text(encoding="utf-8-sig", errors="replace").splitlines()
    # The model is uncased, so lines that differ only in case would give identical vectors.
    texts = sorted({" ".join(line.lower().split()) for line in lines} - {""})
    text_count = args.rows + args.queries
    if len(texts) < text_count:
        parser.error(
            f"{args.text_file} has {len(texts)} distinct lines, "
            f"but --rows plus --queries is {text_count}"
        )
    sample = np.random.default_rng(args.seed).permutation(len(texts))[:text_count]
    vectors = embed_texts([texts[index] for index in sample], args.threads)

    args.output_directory.mkdir(parents=True, exist_ok=True)
    np.save(args.output_directory / "base.npy", vectors[: args.rows])
    np.save(args.output_directory / "queries.npy", vectors[args.rows :])


if __name__ == "__main__":
    main()
