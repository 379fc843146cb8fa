"""Collections with `vector_type` float16, against a real cluster."""

import numpy as np
import pytest

from tidegate import Session, TidegateError


def test_vectors_are_rounded_as_numpy_rounds_them(session: Session, collection: str) -> None:
    name = f"{collection}-float16"
    session.create_collection(name, 300, "dot", vector_type="float16")
    assert session.get_collection(name).vector_type == "float16"
    assert session.get_collection(collection).vector_type == "float32"
    vectors = np.random.default_rng(1).standard_normal((20, 300), dtype=np.float32)
    ids = [str(index) for index in range(20)]
    session.upsert(name, ids[:1], vectors[:1])
    session.upsert(name, ids[1:], vectors[1:])
    stored = [row.vector for row in session.get(name, ids).rows]
    np.testing.assert_array_equal(stored, vectors.astype(np.float16))
    with pytest.raises(TidegateError, match="overflows vector_type float16"):
        session.upsert(name, ids[:1], vectors[:1] * 1e6)
