#!/usr/bin/env python3
"""K-means from Parquet to labels, on generated vectors that are shaped like embeddings.

  embeddings.py make FILE COUNT DIMENSIONS [SEED [COPIES]]   Parquet (sku, embedding), in float16 of length 1.
                                                 That share of the vectors are noisy copies of others
  embeddings.py faiss FILE K                     ten rounds as FAISS does them by default, and then all labels
  embeddings.py cost FILE OUTPUT                 the mean squared distance to the centroids of Tessera's text labels
  embeddings.py route FILE OUTPUT                how many of those labels an index of inner products gives too
  embeddings.py recall FILE OUTPUT SIMILARITY [QUERIES]   the groups of "dedup" against an exact search, from all vectors or so many

Needs numpy, pyarrow and faiss-cpu. Run it under taskset.
"""
import glob
import sys
import time
from typing import Callable

import faiss
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

GROUP = 20000


def unit(v: np.ndarray) -> np.ndarray:
    return v / np.linalg.norm(v, axis=1, keepdims=True)


def make(path: str, count: str, dimensions: str, seed: str = "1", copies: str = "0") -> None:
    """Topics of uneven popularity within broader ones, with a falling spectrum and an offset from the origin."""
    n, d, r = int(count), int(dimensions), np.random.default_rng(int(seed))

    def normal(m: int) -> np.ndarray:
        return r.standard_normal((m, d), np.float32)

    spectrum = (np.arange(1, d + 1) ** -0.4).astype(np.float32)
    turn = np.linalg.qr(normal(d))[0]
    topics = normal(200)[r.integers(200, size=20000)] * 0.8 + normal(20000) * 0.6
    p, mean = np.arange(1, 20001) ** -0.7, normal(1) * 0.6
    schema = pa.schema({"sku": pa.string(), "embedding": pa.list_(pa.float16(), d)})
    with pq.ParquetWriter(path, schema, use_dictionary=False, compression="none") as out:
        for a in range(0, n, GROUP):
            m = min(GROUP, n - a)
            v = unit(((mean + topics[r.choice(20000, m, p=p / p.sum())] + normal(m) * 0.8) * spectrum) @ turn)
            # A copy's cosine with its original is from 0.94 to 0.97, so most pairs are near the usual threshold.
            c = int(m * float(copies))
            angle = np.arccos(r.uniform(0.94, 0.97, (c, 1)))
            v[m - c:] = unit(v[r.integers(m - c, size=c)] + np.tan(angle) * unit((normal(c) * spectrum) @ turn))
            lists = pa.FixedSizeListArray.from_arrays(pa.array(v.astype(np.float16).ravel()), d)
            out.write_table(pa.table([[f"sku-{i}" for i in range(a, a + m)], lists], schema=schema))


def load(path: str) -> np.ndarray:
    file = pq.ParquetFile(path)
    x, at = np.empty((file.metadata.num_rows, file.schema_arrow.field("embedding").type.list_size), np.float32), 0
    for group in range(file.num_row_groups):
        lists = file.read_row_group(group, ["embedding"])[0].combine_chunks()
        x[at:at + len(lists)] = lists.values.to_numpy().reshape(len(lists), -1)
        at += len(lists)
    return x


def second_column(output: str) -> np.ndarray:
    """By the number in the first."""
    tables = [pyarrow.csv.read_csv(part, pyarrow.csv.ReadOptions(autogenerate_column_names=True), pyarrow.csv.ParseOptions(delimiter=" "))
              for part in glob.glob(output + "/part-*") if open(part).read(1)]
    table = pa.concat_tables(tables)
    order = np.argsort([int(sku[4:]) for sku in table[0].to_pylist()])
    return table[1].to_numpy()[order]


def centroids(output: str) -> np.ndarray:
    a = np.fromfile(output + "/centroids.fvecs", np.float32)
    return np.ascontiguousarray(a.reshape(-1, a[:1].view(np.int32)[0] + 1)[:, 1:])


def quality(x: np.ndarray, c: np.ndarray, labels: np.ndarray) -> str:
    total = sum(((x[a:a + GROUP] - c[labels[a:a + GROUP]]) ** 2).sum(dtype=float) for a in range(0, len(x), GROUP))
    sizes = np.bincount(labels, minlength=len(c))
    return f"cost {total / len(x):.5f} largest {sizes.max() / sizes.mean():.1f}x empty {(sizes == 0).sum()}"


def with_faiss(path: str, k: str) -> None:
    start = time.time()
    x = load(path)
    loaded = time.time()
    model = faiss.Kmeans(x.shape[1], int(k), niter=10)
    model.train(x)
    labels = model.assign(x)[1]
    print(f"faiss {time.time() - start:.1f} s (reading {loaded - start:.1f})", quality(x, model.centroids, labels))


def route(path: str, output: str) -> None:
    c = centroids(output)
    index = faiss.IndexFlatIP(c.shape[1])
    index.add(c)
    print(f"routed alike {(index.search(load(path), 1)[1][:, 0] == second_column(output)).mean():.6f}")


def recall(path: str, output: str, similarity: str, queries: str = "") -> None:
    x, groups = unit(load(path)), second_column(output)
    index = faiss.IndexFlatIP(x.shape[1])
    index.add(x)
    asked = np.random.default_rng(1).permutation(len(x))[:int(queries or len(x))]
    # A little below the threshold, so that rounding in floats cannot make a right pair look wrong.
    ends, cosines, others = index.range_search(x[asked], float(similarity) - 1e-5)
    ones = np.repeat(asked, np.diff(ends.astype(np.int64)))
    pairs = (ones != others) & (cosines >= float(similarity))
    print(f"ordered pairs {pairs.sum()} found {(groups[ones[pairs]] == groups[others[pairs]]).mean():.4f}")
    if not queries:
        least = np.arange(len(x))
        while (least[ones] != least[others]).any():
            np.minimum.at(least, ones, least[others])
        print("wrongly joined", len(set(zip(groups, least))) - len(set(groups)))


def cost(path: str, output: str) -> None:
    print(quality(load(path), centroids(output), second_column(output)))


COMMANDS: dict[str, Callable[..., None]] = {"make": make, "faiss": with_faiss, "cost": cost, "route": route, "recall": recall}
COMMANDS[sys.argv[1]](*sys.argv[2:])
