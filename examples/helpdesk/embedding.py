"""Sentence embeddings from all-MiniLM-L6-v2, in its ONNX form so that PyTorch is not needed."""

from collections.abc import Sequence

import numpy as np
import onnxruntime
from huggingface_hub import hf_hub_download
from numpy.typing import NDArray
from tokenizers import Padding, Tokenizer, Truncation

MODEL_REPOSITORY = "Xenova/all-MiniLM-L6-v2"
DIMENSION = 384
MAX_TOKEN_COUNT = 256


class Embedder:
    """Downloads the model (90 MB) on first use."""

    def __init__(self) -> None:
        tokenizer_path = hf_hub_download(MODEL_REPOSITORY, "tokenizer.json")
        self._tokenizer = Tokenizer.from_file(tokenizer_path).compile()
        self._model = onnxruntime.InferenceSession(
            hf_hub_download(MODEL_REPOSITORY, "onnx/model.onnx")
        )

    def embed_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return one vector for each text: the mean of its token vectors."""
        encodings = self._tokenizer.encode_batch(
            texts, padding=Padding(), truncation=Truncation(MAX_TOKEN_COUNT)
        )
        token_ids = np.array([encoding.ids for encoding in encodings], dtype=np.int64)
        mask = np.array([encoding.attention_mask for encoding in encodings], dtype=np.int64)
        inputs = {
            "input_ids": token_ids,
            "attention_mask": mask,
            "token_type_ids": np.zeros_like(mask),
        }
        token_vectors = self._model.run(None, inputs)[0]
        sums = (token_vectors * mask[:, :, None]).sum(axis=1)
        return np.asarray(sums / mask.sum(axis=1, keepdims=True), dtype=np.float32)
